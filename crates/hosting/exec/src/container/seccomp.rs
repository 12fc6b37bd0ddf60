//! The system calls that a container may make: those that Docker's default profile allows to a
//! container with the default capabilities. Any other fails with `EPERM`. Only file leases differ.
//!
//! The init needs a few more, for which the kernel itself gives a command `EPERM`.

use forklog_init::first_process::{MOUNT_FLAGS, NAMESPACE_FLAGS};
use oci_spec::Result;
use oci_spec::runtime::LinuxSeccompAction::{ScmpActAllow, ScmpActErrno};
use oci_spec::runtime::LinuxSeccompOperator::{
    ScmpCmpEq, ScmpCmpGe, ScmpCmpGt, ScmpCmpLt, ScmpCmpMaskedEq,
};
use oci_spec::runtime::{
    Arch, LinuxSeccomp, LinuxSeccompArgBuilder, LinuxSeccompBuilder, LinuxSyscall,
    LinuxSyscallBuilder,
};

/// These are allowed with any arguments. A runtime passes over names that its machine lacks.
const ALLOWED: &str = include_str!("allowed_calls.txt");
/// Plain Linux, 32 bits, an old `uname`, both of those, and the query. None fixes the address space.
const PERSONALITIES: [u64; 5] = [0, 0x8, 0x2_0000, 0x2_0008, 0xffff_ffff];
const NEW_NAMESPACES: libc::c_int = libc::CLONE_NEWNS
    | libc::CLONE_NEWCGROUP
    | libc::CLONE_NEWUTS
    | libc::CLONE_NEWIPC
    | libc::CLONE_NEWUSER
    | libc::CLONE_NEWPID
    | libc::CLONE_NEWNET;

pub fn profile(is_on_overlay: bool) -> Result<LinuxSeccomp> {
    let rule = |names: &str, action| {
        let names = Vec::from_iter(names.split_whitespace().map(String::from));
        LinuxSyscallBuilder::default().names(names).action(action)
    };
    // No namespace separates a virtual machine's sockets or the kernel's ciphers.
    let (ciphers, virtual_machines) = (libc::AF_ALG as u64, libc::AF_VSOCK as u64);
    let by_first_argument = [
        ("socket", ScmpCmpLt, ciphers),
        ("socket", ScmpCmpEq, ciphers + 1),
        ("socket", ScmpCmpGt, virtual_machines),
        ("clone", ScmpCmpMaskedEq, NEW_NAMESPACES as u64),
    ];
    let personalities = PERSONALITIES.map(|value| ("personality", ScmpCmpEq, value));
    let mut rules = vec![
        rule(ALLOWED, ScmpActAllow).build()?,
        // While it waits for its pipe it would keep a disk from being frozen. Linux gives this errno for
        // any file that cannot be spliced, so programs copy instead.
        match is_on_overlay {
            true => rule("splice", ScmpActErrno).errno_ret(libc::EINVAL as u32).build()?,
            false => rule("splice", ScmpActAllow).build()?,
        },
        // A filter cannot read the flags of `clone3`, and this errno makes programs use `clone`.
        rule("clone3", ScmpActErrno).errno_ret(libc::ENOSYS as u32).build()?,
    ];
    for (name, op, value) in by_first_argument.into_iter().chain(personalities) {
        let test = LinuxSeccompArgBuilder::default().index(0usize).op(op).value(value).build()?;
        rules.push(rule(name, ScmpActAllow).args([test]).build()?);
    }
    let inits = [
        ("unshare", 0usize, NAMESPACE_FLAGS),
        ("setns", 1, NAMESPACE_FLAGS),
        ("mount", 3, MOUNT_FLAGS),
    ];
    for (name, index, values) in inits {
        for value in values {
            let test = LinuxSeccompArgBuilder::default().index(index).op(ScmpCmpEq);
            rules.push(rule(name, ScmpActAllow).args([test.value(value as u64).build()?]).build()?);
        }
    }
    rules.extend(fcntl_without_leases()?);
    let architectures = match std::env::consts::ARCH {
        "x86_64" => vec![Arch::ScmpArchX86_64, Arch::ScmpArchX86, Arch::ScmpArchX32],
        "aarch64" => vec![Arch::ScmpArchAarch64, Arch::ScmpArchArm],
        _ => Vec::new(),
    };
    let profile = LinuxSeccompBuilder::default().default_action(ScmpActErrno);
    profile.architectures(architectures).syscalls(rules).build()
}

/// A file lease would keep the shim from opening the file, for `get` or to find a user, and that would
/// read as a failure of forklog's. So none is granted, as if another process had the file open.
///
/// A rule cannot have an exception, or test one argument twice, so the commands after `F_SETLEASE` are
/// allowed as aligned ranges of 1, 2, 4 and so on. The kernel has none past them.
fn fcntl_without_leases() -> Result<Vec<LinuxSyscall>> {
    const LEASE: u64 = libc::F_SETLEASE as u64;
    const RANGES: u32 = 6;
    let rule = |op, value, value_two| {
        let test = LinuxSeccompArgBuilder::default().index(1usize).op(op);
        let test = test.value(value).value_two(value_two).build()?;
        let names = ["fcntl", "fcntl64"].map(String::from);
        Result::Ok(LinuxSyscallBuilder::default().names(names).action(ScmpActAllow).args([test]))
    };
    let refusal = |op, value, errno: i32| {
        rule(op, value, 0)?.action(ScmpActErrno).errno_ret(errno as u32).build()
    };
    let mut rules = vec![
        rule(ScmpCmpLt, LEASE, 0)?.build()?,
        refusal(ScmpCmpEq, LEASE, libc::EAGAIN)?,
        refusal(ScmpCmpGe, LEASE + (1 << RANGES), libc::EINVAL)?,
    ];
    for bit in 0..RANGES {
        rules.push(rule(ScmpCmpMaskedEq, u64::MAX << bit, LEASE + (1 << bit))?.build()?);
    }
    Ok(rules)
}
