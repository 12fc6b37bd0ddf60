// Counts the reads that give a zero byte while another process rewrites the file. With KEPT 0 it
// does as `echo >`, and otherwise it cuts the file to that many bytes and writes the rest again.
//
//     cc -O2 -o race truncation-race.c && ./race DIRECTORY READERS SECONDS KEPT
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

struct counts {
    _Atomic long rewrites, reads, zeros;
};

static int kept;

static void rewrite(struct counts *counts) {
    int file = open("status", O_WRONLY | O_CREAT | (kept ? 0 : O_TRUNC), 0644);
    if (kept && counts->rewrites && ftruncate(file, kept)) abort();
    counts->rewrites += write(file, "running\n", 8) == 8;
    close(file);
}

static void poll_once(struct counts *counts) {
    char bytes[64];
    int file = open("status", O_RDONLY);
    ssize_t length = read(file, bytes, sizeof bytes);
    counts->reads += length >= 0;
    counts->zeros += length > 0 && memchr(bytes, 0, length);
    close(file);
}

int main(int count, char **words) {
    if (count != 5 || chdir(words[1])) return 2;
    kept = atoi(words[4]);
    int shared = MAP_SHARED | MAP_ANONYMOUS;
    struct counts *counts = mmap(0, sizeof *counts, PROT_READ | PROT_WRITE, shared, -1, 0);
    time_t end = time(0) + atoi(words[3]);
    rewrite(counts);
    for (int child = 0; child <= atoi(words[2]); child++) {
        if (fork() != 0) continue;
        while (time(0) < end) (child ? poll_once : rewrite)(counts);
        return 0;
    }
    while (wait(0) > 0) continue;
    printf("%ld rewrites, %ld reads, %ld with zeros\n", counts->rewrites, counts->reads, counts->zeros);
}
