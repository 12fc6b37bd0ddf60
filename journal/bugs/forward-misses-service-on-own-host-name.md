# `forward` missed a service that listens on its host's name

**Found by** the independent test that replayed other tools' bug reports.

**How it showed.** It answered inside the container, yet `forward` said that nothing listens.

**Cause.** The shim tried only 127.0.0.1 and ::1.

**Fix.** It also tries the address that `/etc/hosts` gives the host name.

**Test.** `test_a_service_on_the_containers_host_name_is_reached` in `scenarios/sessions/test_forward_endings.py`.

**Cost.** One more socket for each try.
