# An inherited start command ran as the child's user

**Found by** a tester of the fixes for 0.9.

**How it showed.** A template that was built from another ran its server as its own last user, in its own directory.

**Cause.** Only the two scripts were inherited.

**Fix.** Their user, directory and variables are inherited with them.

**Test.** `test_an_inherited_start_command_keeps_its_user_and_directory`.

**Cost.** A child that 0.8 built must be built again.
