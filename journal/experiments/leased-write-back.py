"""Tries two ways to write back a file whose program has a write lease. Give it a file to make."""

import ctypes
import os
import subprocess
import sys
import time
from pathlib import Path

HOLDER = """
import ctypes, fcntl, os, sys
others = [os.open("/dev/null", os.O_RDONLY) for _ in range(500)]
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 4096)
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
ctypes.CDLL(None).mmap(0, 4096, 3, 1, file, 0)
print(flush=True); input()
os.close(file)
print(flush=True); input()
"""
PIDFD_GETFD, WRITE_AND_WAIT = 438, 7
libc, path = ctypes.CDLL(None), sys.argv[1]
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
holder = subprocess.Popen([sys.executable, "-c", HOLDER, path], **pipes)


def leased() -> list[int]:
    infos = Path(f"/proc/{holder.pid}/fdinfo").iterdir()
    return [int(it.name) for it in infos if "LEASE" in it.read_text()]


holder.stdout.readline()
for name, look in {"/proc/locks": Path("/proc/locks").read_text, "fdinfo": leased}.items():
    times = []
    for _ in range(5):
        time.sleep(0.1)
        began = time.monotonic()
        look()
        times.append(time.monotonic() - began)
    print(f"{name}: {sorted(times)[2] * 1000:.1f} ms")
copy = libc.syscall(PIDFD_GETFD, os.pidfd_open(holder.pid), leased()[0], 0)
print("through its own descriptor:", libc.sync_file_range(copy, 0, 0, WRITE_AND_WAIT))
os.close(copy)
holder.stdin.write(b"\n")
print("it lives:", bool(holder.stdout.readline()), "descriptors after its close:", leased())
os.close(os.open(path, os.O_RDONLY))
holder.communicate(b"\n")
print("its status after an open:", holder.returncode)
