# Tests that fail by chance

A test that fails now and then is a bug in the system or in the test, so nothing retries one. To find them, every test binary was run again and again in random order: several suites at once on a machine that was already overloaded, and once more pinned to two cores.

## Pausing twice from inside a mount

`a_mount_is_named_by_any_path_in_it` runs `forklog pause; forklog pause` in a mount. It failed once, on two cores: the second command said that `.` is not in a forklog mount.

A mount that ends is renamed to `.unleased-N` before the pause returns, and unmounted a moment later. The client knew two states of its working directory: live, when the mount tells its lease, and unmounted, when `$PWD` does. In between, the directory exists, tells nothing and has no lease in its name.

Unmounting before the pause returns would put the kernel's clean-up in every pause. Trusting `$PWD` whenever `.` tells nothing could pause another lease, since a program that changes directory need not update it. So the client trusts `$PWD` in this one further state, which it knows by the name. A new test stages that state, so that it is checked on every run.

## A guest that hangs at boot

Now and then a QEMU guest of `scripts/on-kernel` hung before its test had started. Booting it again would have hidden that, and would not have helped a guest that hangs later.

The guess was that QEMU 7.2 mishandles code that one emulated processor changes while another runs it. A kernel does that at boot, and whenever a static key flips. So we had guests switch `kernel.sched_schedstats` on and off beside three busy shells.

| emulation | guests | result |
|---|---|---|
| a thread for each processor | 3 | All stopped for good, after about 100, 130 and 320 rounds. |
| one thread | 2 | Both ran for the whole minute, which was over 340 rounds. |

We did not catch a hang at boot itself, so its cause is inferred from this one.

The first fix was to give every guest one thread, and it was wrong. `test_a_failed_write_undoes_no_store` then failed in one of three full runs. On Linux 6.1 a host answers the read of a page that has stores with `EINTR` after a second, and its write-back must take the page's lock before the program reads again. When processors take turns, the program nearly always wins. The test of a killed write took 2 to 50 s in ten runs and gave up after 200 s in another. With a thread each it took 2 to 8 s in eleven runs. So on that kernel, a read after a failed write can wait for many seconds, although it loses nothing.

Guests now keep a thread for each processor, but boot on one and start the others just before the test. A trace of `text_poke_bp_batch` counted 846 patches in a guest's life, and only one came after the other processors had started. A guest that started containers made some more, until [those were moved too](bugs/guests-with-containers-can-hang.md).

## A sandbox that gave the wrong reason

`with_no_namespace_to_be_had_it_says_so_and_can_run_in_place` failed in two of nine runs, and two other tests of refused sandboxes once each. This was a bug in forklog. An init that could not start closed its socket before it reported why. The process that had started it then failed to read that socket, and could report first, so the user saw "EOF while parsing a value". The init now keeps the socket open until it has reported.

## Races in the tests themselves

| test | cause | fix |
|---|---|---|
| `plain_output` and `json_output` | A call that takes over a second is sent again. Each copy of `import/begin` takes a family number, so later ids differ from the transcript's. This was found by reading. | The transcript learns the two numbers from the first ids that it sees. Nothing promises consecutive ids. |
| `test_a_reload_needs_credentials_that_a_server_accepts` | It restored a host's credentials and paused at once, but a host reads them once a second. | It waits until the host accepts a call. |
| the tests with a real registry | They closed a free port and then gave its number to the registry, and another test could take it in between. | The port stays bound, with `SO_REUSEADDR`. |
| `test_a_failed_write_undoes_no_store_to_an_unreadable_file` | Once its bug was fixed it made all eight tries, each with a boot. On a busy machine that took 537 s of the 600 that a test may take. | One guest makes all eight. |
| `test_two_agents_who_ran_one_tool_merge[cargo]` | Its set-up demands that a strict merge conflicts on Cargo's record of last use, which holds whole seconds. Two runs in one second wrote the same bytes. Fixing Cargo's clock gave the same failure. | The runs are a second apart. |

Three more tests depend on the wall clock, and are now marked `heavy`: those of a server that keeps restarting, of a merge's timeout, and of an outage between two probes.
