"""A command that runs a host as if it were of an earlier release."""

import errno
import os
import struct
import sys

_INSTALL = """
import ctypes, os, struct, sys
steps = bytes.fromhex(sys.argv[1])
kept = ctypes.create_string_buffer(steps)
program = struct.pack("HP", len(steps) // 8, ctypes.addressof(kept))
assert ctypes.CDLL(None).prctl(22, 2, program) == 0
os.execvp(sys.argv[2], sys.argv[2:])
"""
_LOAD, _MASK, _IF_EQUAL, _RETURN = 0x20, 0x54, 0x15, 0x06
_FAIL, _ALLOW = 0x0005_0000, 0x7FFF_0000


def _refusing(call: int, argument: int, mask: int, value: int) -> list[str]:
    """A seccomp filter answers `call` with ENOSYS, if those bits of its argument have `value`."""
    steps = [
        (_LOAD, 0, 0, 0),
        (_IF_EQUAL, 0, 4, call),
        (_LOAD, 0, 0, 16 + 8 * argument),
        (_MASK, 0, 0, mask),
        (_IF_EQUAL, 0, 1, value),
        (_RETURN, 0, 0, _FAIL | errno.ENOSYS),
        (_RETURN, 0, 0, _ALLOW),
    ]
    program = b"".join(struct.pack("HBBI", *it) for it in steps)
    return [sys.executable, "-c", _INSTALL, program.hex()]


_OPEN = (2, 1) if os.uname().machine == "x86_64" else (56, 2)
HANDING_OVER_LESS = _refusing(*_OPEN, os.O_PATH | os.O_CLOEXEC, os.O_PATH)
"""A host cannot make the descriptor that lets its successor in, so it hands over what 9e01e68 does.
Its mounts then hear of no more opens, as those of that release."""
