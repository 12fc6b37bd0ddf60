"""The kernel answers an overlay's sync calls by itself, and the gate must hear of every kind."""

from harness import Cluster, promise

from .leases import compiled, out, start

WAYS = {
    "fsync": "write(fd, way, 1); fsync(fd)",
    "fdatasync": "write(fd, way, 1); fdatasync(fd)",
    "syncfs": "write(fd, way, 1); syncfs(fd)",
    "O_SYNC": "write(open(way, O_WRONLY | O_SYNC), way, 1)",
    "O_DSYNC": "write(open(way, O_WRONLY | O_DSYNC), way, 1)",
    "RWF_DSYNC": "pwritev2(fd, &(struct iovec){way, 1}, 1, 0, RWF_DSYNC)",
    "msync": "char *p = mmap(0, 1, PROT_WRITE, MAP_SHARED, fd, 0); *p=*way; msync(p, 1, MS_SYNC)",
    "read-only": "write(fd, way, 1); fsync(open(way, O_RDONLY))",
    "directory": 'write(fd, way, 1); rename(way, "x"); rename("x", way); fsync(open(".", 0))',
}
CASES = "".join(f'if (!strcmp(way, "{name}")) {{ {calls}; }}\n' for name, calls in WAYS.items())
PROGRAM = f"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

int main(int count, char **words) {{
    char *way = words[1];
    int fd = open(way, O_RDWR);
    {CASES}
}}
"""


def test_every_kind_of_sync_call_is_saved_before_its_outcome_is_told(cluster: Cluster) -> None:
    mount = start(cluster, compiled(PROGRAM))
    for way in WAYS:
        # The file is in the upper, saved and clean, so only the call itself can write to the disk.
        out(cluster, mount, f"printf . > {way}; sync -f .")
        out(cluster, mount, f"/program {way}")
        promise(cluster.cli("cat", f"{mount.session}@saved", f"work/{way}") == way[0], way)
