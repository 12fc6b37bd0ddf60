//! What a remote command gets, and what its caller gets back.

use serde_json::json;

use crate::common::{Cluster, eventually, unmeasured};
use crate::{cluster, exec, failure, outcome, set_id_user, sleep_in, start};

#[test]
fn a_command_has_its_streams_directory_user_and_variables_and_exits_as_it_did() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session("mkdir dir; echo text > file"), "");
    let output = cluster.forklog(&exec(&mount, "", "pwd; cat file - ; echo said >&2; exit 125"));
    assert_eq!(
        (output.code, &*output.stdout, &*output.stderr),
        (125, "/workspace\ntext\n", "said\n")
    );
    let look = "echo $PWD $HOME $A $(id -u) $(id -G) $(set-id -u) > /dev/stdout";
    let seen = cluster.ok(&exec(&mount, "--cwd dir --user ann --env A=b=c", look));
    assert_eq!(seen, format!("/workspace/dir /home/ann b=c 1000 100 50 {}", set_id_user()));

    let plain = format!("exec {}", mount.lease);
    for (program, code) in [("no-such-program", 127), ("./file", 126), ("false", 1)] {
        assert_eq!(
            unmeasured(cluster.forklog(&format!("--json {plain} -- {program}")).json()),
            json!({ "exit": code })
        );
    }
    for bad in ["--cwd absent", "--user bob", "--typo", &format!("--image {}", cluster.base(""))] {
        assert_eq!(failure(&cluster, &format!("{plain} {bad} -- true")), "invalid", "{bad}");
    }
    assert_eq!(failure(&cluster, "exec no-lease -- true"), "not_found");
    let codes = ["exec --typo", "exec --help"].map(|line| cluster.forklog(line).code);
    assert_eq!(codes, [125, 0]);
    let other = cluster.resume(&cluster.session(""), "");
    assert_eq!(failure(&cluster, &format!("exec {} -- true", other.lease)), "invalid");
}

#[test]
fn streams_far_larger_than_the_buffers_pass_unchanged() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    let copy = exec(&mount, "", "tee /dev/stderr");
    cluster.sh(&format!(
        "head -c 20M /dev/urandom > in; forklog {copy} < in 2> err | (sleep 1; cat > out); cmp in out; cmp in err"
    ));
    // Input that the command does not want holds nothing up.
    assert_eq!(
        cluster.sh(&format!("forklog {} < /dev/zero", exec(&mount, "", "head -c 3 | wc -c"))),
        "3"
    );
}

#[test]
fn the_container_lasts_between_commands_and_only_the_workspace_is_saved() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    // The loop keeps the first command's output open, and goes on writing to it.
    let serve = "echo own > page; echo a > /tmp/a; httpd -p 8000; while echo more; do touch /tmp/b; sleep 0.01; done &";
    cluster.ok(&exec(&mount, "", serve));
    let look = "rm -f /tmp/b; until [ -e /tmp/b ]; do sleep 0.01; done; cat /tmp/a; wget -qO- localhost:8000/page";
    assert_eq!(cluster.ok(&exec(&mount, "--time-limit 120", look)), "a\nown");
    cluster.pause(&mount);
    let mount = cluster.resume(&mount.session, "");
    assert_eq!(cluster.ok(&exec(&mount, "", "ls /tmp; ls")), "page");
}

#[test]
fn a_key_runs_once_however_often_it_is_sent() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    let once = exec(&mount, "--key once", "echo ran >> log; cat log; sleep 0.2");
    let all = cluster.sh(&format!("seq 8 | xargs -P8 -I% forklog {once}; forklog {once}"));
    assert_eq!(all, ["ran"; 9].join("\n"));
    assert_eq!(failure(&cluster, &exec(&mount, "--key once", "true")), "key_reused");
}

#[test]
fn a_limit_or_a_signal_kills_what_the_command_started_and_nothing_else() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    let [(spared, count_spared), (sleep, count)] = [(); 2].map(|()| sleep_in(&mount));
    cluster.ok(&exec(&mount, "", &format!("{spared} &")));
    let script =
        format!("trap \"\" TERM; ({sleep} &); setsid {sleep} & touch started; yes >/dev/null");
    let is_gone = || (cluster.sh(&count) == "0").then_some(());

    let limited = cluster.forklog(&exec(&mount, "--time-limit 3", &format!("{script} | yes")));
    assert!(limited.code == 124 && is_gone().is_some(), "{}", limited.stderr);
    cluster.within(&mount, "rm -f started");
    let interrupted = start(&cluster, &mount, "", &script);
    eventually("both sleep", || (cluster.sh(&count) == "2").then_some(()));
    cluster.sh(&format!("kill -TERM {}", interrupted.id()));
    let (code, ended) = outcome(interrupted);
    assert_eq!((code, &ended["error"]["kind"]), (125, &json!("interrupted")));
    eventually("both are gone", is_gone);
    assert_eq!(cluster.sh(&count_spared), "1");
}

#[test]
fn a_container_outlives_the_base_of_its_image() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    let once = exec(&mount, "--key k", "echo ran >> log; cat log");
    cluster.ok(&once);
    cluster.sh("forklog delete image; forklog gc");
    assert_eq!(cluster.ok(&once), "ran");
    let unread = cluster.ok(&exec(&mount, "", "md5sum /usr/bin/git"));
    assert_eq!(unread, cluster.sh("md5sum /usr/bin/git"));
    let (typo, other) = (format!("exec {} --image typo -- true", mount.lease), cluster.session(""));
    for line in [typo, exec(&cluster.resume(&other, ""), "", "true")] {
        assert_eq!(failure(&cluster, &line), "not_found");
    }
    cluster.sh("mkdir new; forklog import new --name image");
    assert_eq!(cluster.ok(&once), "ran");
}

#[test]
fn a_workspace_that_is_an_image_is_the_root_and_all_of_it_is_saved() {
    let cluster = cluster("");
    cluster.sh(
        "tar -C image -cf layer.tar .; umoci init --layout oci; umoci new --image oci:v
        umoci raw add-layer --image oci:v layer.tar
        umoci config --image oci:v --config.user ann --config.workingdir /home/ann --config.env A=b",
    );
    let parent = cluster.resume(&cluster.ok("create $(forklog import --oci oci:v)"), "");
    let run = |lease: &str, flags: &str, script: &str| {
        cluster.forklog(&format!("exec {lease} {flags} -- sh -c '{script}'"))
    };
    cluster.sh(&format!("echo test > test; forklog put {} test /tests/one", parent.lease));
    let seen = run(
        &parent.lease,
        "",
        "echo $PWD $A $(id -u) $(set-id -u) | tee /tmp/seen; rm -f /tests/one",
    );
    let expected = format!("/home/ann b 1000 {}\n", set_id_user());
    assert_eq!((seen.code, &seen.stdout), (1, &expected), "{seen}");
    assert_eq!(failure(&cluster, &exec(&parent, "", "true")), "invalid");
    for path in ["/dev/shm/file", "./etc/hosts"] {
        cluster.refused(&format!("put {} test {path}", parent.lease), "invalid");
        cluster.refused(&format!("get {} {path} got", parent.lease), "invalid");
    }
    assert_eq!(
        cluster.sh(&format!("setpriv --reuid 1000 {}/bin/set-id -u", parent.path.display())),
        "1000"
    );

    let child = &cluster.fork(&parent.session, 1)[0];
    cluster.refused(&format!("resume {child} --owner 7:7"), "invalid");
    let seen = run(&cluster.resume(child, "").lease, "--user root", "cat /tests/one /tmp/seen");
    assert_eq!(seen.stdout, format!("test\n{expected}"), "{seen}");
}

#[test]
fn git_in_a_container_has_the_hook_and_misses_nothing() {
    let cluster = cluster("");
    cluster.sh("mkdir repo; cd repo; git init -q; touch a b; git add .; git commit -qm start");
    let session = cluster.ok("create $(forklog import repo --refresh-git-index)");
    let mount = cluster.resume(&session, "");
    let status = "echo edit > a; touch c; GIT_TRACE_FSMONITOR=/tmp/trace git status -s; grep -c \"returned success\" /tmp/trace";
    assert_eq!(cluster.ok(&exec(&mount, "", status)), " M a\n?? c\n1");
    assert_eq!(
        cluster.forklog(&exec(&mount, "--no-git-hook", "git config core.fsmonitor")).code,
        1
    );
}

#[test]
fn a_host_runs_nothing_without_a_runtime_and_refuses_one_that_loses_writes() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session(""), "");
    assert_eq!(failure(&cluster, &format!("exec {} -- true", mount.lease)), "invalid");
    cluster.ok("cluster down");
    for (runtime, said) in
        [("true", "would not reach"), ("false", "cannot run"), ("absent", "not installed")]
    {
        let refusal = cluster.refused(&format!("cluster up --runtime {runtime}"), "invalid");
        assert!(refusal.contains(said), "{refusal}");
    }
}

#[test]
fn a_terminal_gets_this_ones_keys_and_sizes_and_gives_it_back() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    let tmux = |line: &str| cluster.sh(&format!("tmux -S tmux {line}"));
    let shows =
        |text: &str| eventually(text, || tmux("capture-pane -p").contains(text).then_some(()));
    let remote = format!("forklog exec {} --image image --tty -- sh", mount.lease);
    tmux(&format!(
        "new -d -x 90 -y 30 'stty -g > before; {remote}; echo $? > code; stty -g > after'"
    ));
    tmux("send-keys 'stty size' Enter");
    shows("30 90");
    tmux("resize-window -x 100 -y 40");
    tmux(
        "send-keys 'until stty size | grep 100; do sleep 0.1; done; sh -c \"echo 1\"\"2; exec sleep 600\"' Enter",
    );
    shows("40 100\n12");
    tmux("send-keys C-c");
    shows("^C");
    tmux("send-keys 'exit $?' Enter");
    eventually("it has ended", || cluster.try_sh("cmp before after").code.eq(&0).then_some(()));
    assert_eq!(cluster.sh("cat code"), "130");
}

#[test]
fn a_container_starts_with_its_mount_unless_that_would_change_the_workspace() {
    let cluster = cluster("");
    let session = crate::image_session(&cluster);
    let fresh = cluster.resume(&session, "");
    assert_eq!(cluster.pause(&fresh), fresh.position);
    let used = cluster.resume(&session, "");
    cluster.ok(&format!("exec {} -- true", used.lease));
    let child = cluster.resume(&cluster.fork(&session, 1)[0], "--host host-0");
    let registry = child.path.ancestors().nth(2).unwrap().join(".sandboxes");
    eventually("it has a shim", || registry.join(&child.lease).join("shim").exists().then_some(()));
    cluster.ok(&format!("exec {} -- true", child.lease));
    assert_eq!(cluster.pause(&child), child.position);
}
