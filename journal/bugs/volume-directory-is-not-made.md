# The directory of a `VOLUME` never existed

**Found by** the independent test that tried public reports from similar systems.

**How it showed.** An image had `VOLUME /data` and no such directory. Docker makes it when a container starts. Here a right solution that wrote there got a valid 0 in Harbor.

**Cause.** An image's volumes were only stored and shown.

**Fix.** The shim makes each missing one, as root with the mode 755, before the lease's services or its first command. That covers built, pulled and imported images, and an `--image`.

The first plan was to make them with the container, beside the image's working directory. That would have broken `VOLUME /data` followed by `RUN mkdir /data`, since a step is a container too and BuildKit makes no volumes. So they go with the services, which a step now leaves out. It also keeps a mere resume from changing the files.

**Test.** `scenarios/commands/test_volume_directories.py`. Docker itself was not run.

**Cost.** The new directories are in the session's `diff`, as missing mount points are. Images that a release before 0.6 imported have no record of their volumes, and must be imported again.

**A volume below the workspace.** Under `--image`, such a volume leaves an empty directory in the saved workspace. An independent test reported that, and it stays. Plain runc, given a volume inside a bind as Docker would give it, left the same directory of root's in the bind's source. Not making it would bring the first bug back. `test_a_volume_below_the_workspace_leaves_its_directory_there` asserts it.
