# `put` changed two modes

**Found by** the independent test of commands.

**How it showed.** A new top directory of mode 700 arrived as 755, and 1777 below it as 777.

**Cause.** The command line masked modes with 777, and never sent the top's, so as to leave an existing `/tmp` alone.

**Fix.** The mask is 1777. For a top whose mode is not 755, it first asks whether the name exists, and makes it with its mode if not. That call has the key `K/top` and is sent either way, so a repeat, which finds the directory there, changes nothing.

**Test.** `put_keeps_a_sticky_bit_and_the_mode_of_a_top_directory_that_it_makes` in `crates/cli/tests/remote/files.rs`.

**Cost.** Two more calls for such a directory.

**Options that lost, and what is left.** A field that means "only if new" would be simpler, but older servers and shims refuse unknown fields.
