"""A listing that is slow to reach its program brings back no old attributes."""

import subprocess
from pathlib import Path

import pytest

from harness import BINARY, TRIGGER, Scene, promise, sh
from mounts.test_old_kernels import CLONE, KERNEL

# The listing's buffer is a missing page, so the kernel stops between the host's answer and its use.
# The file grows meanwhile, and the kernel may forget its inode.
RACE = r"""#include <assert.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void *list(void *page) {
    assert(syscall(SYS_getdents64, open(".", O_RDONLY), page, 4096) > 0);
    return 0;
}
static void append(const char *path, const char *text) {
    int file = open(path, O_WRONLY | O_APPEND);
    assert(write(file, text, 1) == 1 && !close(file));
}
int main(int count, char **words) {
    int faults = syscall(SYS_userfaultfd, 0);
    void *page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    struct uffdio_api api = {UFFD_API};
    struct uffdio_register range = {{(long)page, 4096}, UFFDIO_REGISTER_MODE_MISSING};
    struct uffd_msg fault;
    struct stat about;
    pthread_t lister;
    assert(!ioctl(faults, UFFDIO_API, &api) && !ioctl(faults, UFFDIO_REGISTER, &range));
    pthread_create(&lister, 0, list, page);
    assert(read(faults, &fault, sizeof fault) > 0);
    append("file", "!");
    /* The kernel keeps the inode until the host has heard of the close. */
    for (int round = 0; count > 1 && round < 5; round++) {
        usleep(300000);
        append("/proc/sys/vm/drop_caches", "2");
    }
    close(faults);
    pthread_join(lister, 0);
    assert(!stat("file", &about));
    printf("the size is %ld.\n", about.st_size);
}"""


@pytest.mark.heavy
def test_a_listing_brings_back_no_old_size(scene: Scene) -> None:
    Path("race.c").write_text(RACE)
    sh("cc -static -pthread race.c -o race", Path())
    script = f"""export FORKLOG_CLUSTER=/tmp/cluster; forklog() {{ {BINARY} --timeout=300 "$@"; }}
        mkdir -p /tmp/tree/dir; printf old > /tmp/tree/dir/file
        forklog cluster up --servers=1 --hosts=1 --shards=1
        cd "$(forklog resume "$(forklog create "$(forklog import /tmp/tree)")")/dir"
        {scene.directory}/race {"evict" * TRIGGER}"""
    words = [CLONE / "scripts/on-kernel", KERNEL, "bash", "-ec", script]
    guest = scene.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    console = guest.communicate()[0].decode(errors="replace")
    assert "the size is 3." in console or "the size is 4." in console, console
    promise("the size is 4." in console)
