# A pause saved a `put` file as empty

**Found by** the independent test of containers.

**How it showed.** A pause during a `put` saved an empty file under its real name in 21 of 50 tries. A program that waited for a new file of 400 KB found it unfinished in 36 of 40.

**Cause.** `Writer::new_file` used a draft only if the name existed or the file took several calls. It took one call for one step, but a call is a create, a `chown`, a `chmod` and a write, and a save or a reader can fall between them. A link had the same fault: its name was removed, made, and then given its owner.

**Fix.** Every file and link is made under a draft's name and renamed last. A draft has the mode 600 until it is whole, so the first pieces of a private file are no longer readable by all.

**Test.** `test_each_name_changes_in_one_step` in `scenarios/transfers/test_put_drafts.py`. Racing a pause would show the bug only by chance, so it lists every change to each name through inotify, and allows only one rename. `a_draft_is_private_and_gets_its_mode_when_it_is_whole` is in `shim/files/writing.rs`.

**Cost.** One rename and one `stat` more for each new small file. A save in the middle of a `put` can now hold a small draft, where it held a wrong file.
