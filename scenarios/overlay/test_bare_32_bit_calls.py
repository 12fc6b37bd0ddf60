"""A sync call is heard whichever way it enters the kernel."""

import platform

import pytest

from harness import TRIGGER, Cluster, known_issue, promise

from .leases import compiled, out, start
from .test_cuts import saved

SET_THREAD_AREA, FSYNC = 243, 118
CALL = 'asm volatile("int $128" : "+a"((long){{{}}}) : "b"(old));'
PROGRAM = f"""#include <fcntl.h>
#include <unistd.h>
int main(int count, char **words) {{
    int old = open("/old", O_RDONLY);
    if (old < 0 || write(creat("file", 0644), words[1], 1) != 1) return 1;
    {"" if TRIGGER else CALL.format(SET_THREAD_AREA)} {CALL.format(FSYNC)}
}}"""


@known_issue(
    harm="wrong answer",
    text="On an overlay, a 32-bit program's `fsync` of something unchanged is heard only once its"
    " lease has called `set_thread_area`, as the usual runtimes do.",
)
@pytest.mark.skipif(platform.machine() != "x86_64", reason="only x86 has this way in")
def test_a_32_bit_fsync_with_no_runtime_saves_all_before_it(cluster: Cluster) -> None:
    mount = start(cluster, f"echo old > old; {compiled(PROGRAM)}")
    out(cluster, mount, "printf . > file; sync -f .")
    # A background save can come in between, but not every time.
    for digit in "0123456789":
        out(cluster, mount, f"/program {digit}")
        promise(saved(cluster, f"{mount.session}@saved", "file") == digit.encode(), digit)
