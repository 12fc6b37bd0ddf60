"""What a command has left in its image keeps no later one from starting, or from being told why."""

from harness import TRIGGER, Scene, promise


def test_a_working_directory_that_leads_nowhere_harms_only_commands_in_it(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount = cluster.container()
    if TRIGGER:
        cluster.exec(mount, "rm -r /work; ln -s /gone/away /work", "--cwd=/").ok()
    cluster.call("pause", mount.lease)
    ran = cluster.exec(cluster.resume(mount.session), "true", "--cwd=/")
    promise(ran.code == 0, ran)


def test_a_directory_that_cannot_be_searched_has_no_program(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount = cluster.container("mkdir -m 700 closed; touch bin/text")
    flags = ["--user=ann", f"--env=PATH={'/closed/bin:' * TRIGGER}/sbin:/bin"]
    codes = [cluster.run("exec", mount.lease, *flags, "--", it).code for it in ("absent", "text")]
    promise(codes == [127, 126], codes)
