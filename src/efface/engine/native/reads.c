/* Many small reads in one call. The `columns` are those of `Spans`, end to end. Each read's bytes end up in `room` from
   its start, and `got` is their count or -errno. Each loop returns how much of the room it has used. */
#include "kernel.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { NO_WAIT = 8, ONLY_CACHED = 32, OPENAT2 = 437, CACHESTAT = 451 }; /* RWF_NOWAIT, RESOLVE_CACHED, and two calls */
/* Linux's iocb and io_event, for a read. */
typedef struct { uint64_t number, flags; uint32_t operation, file; uint64_t to, bytes, offset, spare[2]; } Submission;
typedef struct { uint64_t number, submission; int64_t got, spare; } Completion;

typedef struct { int64_t *files, *offsets, *sizes, *groups, *direct_files, *starts, *got; } Spans;
INLINE Spans spans_in(int64_t *at, size_t n) {
    return (Spans){at, at + n, at + 2 * n, at + 3 * n, at + 4 * n, at + 5 * n, at + 6 * n};
}
INLINE int64_t outcome(long got) { return got < 0 ? -errno : got; }

static int64_t read_cached(Spans spans, size_t i, char *to) {
    struct iovec vector = {to, spans.sizes[i]};
    return outcome(syscall(SYS_preadv2, spans.files[i], &vector, 1l, spans.offsets[i], 0l, (long)NO_WAIT));
}

/* A descriptor, or -1 if finding the file would wait for the disk, or Linux cannot tell. */
int open_cached(const char *path) {
    return syscall(OPENAT2, (long)AT_FDCWD, path, (uint64_t[]){O_RDONLY | O_CLOEXEC, 0, ONLY_CACHED}, 24l);
}

/* Takes what the page cache has. A group ends at its first miss, since each miss has the kernel start a read. */
static uint64_t take_cached(Spans spans, size_t total, char *room) {
    uint64_t used = 0;
    FOR(i, total) {
        bool has_ended = i && spans.groups[i - 1] == spans.groups[i] && spans.got[i - 1] <= 0;
        spans.got[i] = has_ended ? -EAGAIN : read_cached(spans, i, room + used);
        spans.starts[i] = used, used += MAX(0, spans.got[i]);
    }
    return used;
}

/* Asks for all that the page cache lacks before it waits for any. Each miss's group becomes -1, where Linux can tell. */
static uint64_t read_through_cache(Spans spans, size_t total, char *room) {
    uint64_t used = 0;
    FOR(i, total) {
        spans.starts[i] = used, spans.got[i] = read_cached(spans, i, room + used), used += spans.sizes[i];
        if (spans.got[i] == -EAGAIN) spans.groups[i] = -1;
        if (spans.got[i] < spans.sizes[i])
            posix_fadvise(spans.files[i], spans.offsets[i], spans.sizes[i], POSIX_FADV_WILLNEED);
    }
    FOR(i, total)
        if (spans.got[i] < spans.sizes[i])
            spans.got[i] = outcome(pread(spans.files[i], room + spans.starts[i], spans.sizes[i], spans.offsets[i]));
    return used;
}

/* A context for Linux's asynchronous reads, or 0 if there are none to be had. */
uint64_t open_queue(void) {
    uint64_t queue = 0, no_time[2] = {0};
    if (syscall(SYS_io_setup, (long)QUEUED_READS, &queue)) return 0;
    if (!syscall(SYS_io_getevents, queue, 0l, 1l, &(Completion){0}, no_time)) return queue;
    return close_queue(queue), 0;
}

void close_queue(uint64_t queue) { syscall(SYS_io_destroy, queue); }

/* Whether the page cache has all of it, if Linux can tell. Unlike a read, this starts none. */
static bool is_cached(Spans spans, size_t i) {
    uint64_t from = spans.offsets[i], size = spans.sizes[i], pages[5], page = getpagesize();
    return !syscall(CACHESTAT, spans.files[i], (uint64_t[]){from, size}, pages, 0l) && *pages * page >= from % page + size;
}

/* Reads what the page cache lacks from the files opened with O_DIRECT. `room` is aligned to the `sector`, and has two
   more of those for each read. */
static uint64_t read_directly(Spans spans, size_t total, char *room, uint64_t queue, uint32_t sector) {
    Submission submissions[QUEUED_READS], *list[QUEUED_READS];
    Completion completions[QUEUED_READS];
    uint64_t used = 0;
    for (size_t i = 0, count = 0; i < total; count = 0) {
        for (; i < total && count < QUEUED_READS; i++) {
            uint64_t before = spans.offsets[i] % sector, bytes = (before + spans.sizes[i] + sector - 1) / sector * sector;
            Submission own = {.number = i, .file = spans.direct_files[i], .to = (uintptr_t)room + used, .bytes = bytes,
                              .offset = spans.offsets[i] - before};
            spans.starts[i] = used + before, used += bytes;
            if (is_cached(spans, i) && (spans.got[i] = read_cached(spans, i, room + spans.starts[i])) == spans.sizes[i]) continue;
            spans.got[i] = -EAGAIN, *(list[count] = submissions + count) = own, count++;
        }
        long begun = count ? syscall(SYS_io_submit, queue, count, list) : 0;
        if (begun < 0) spans.got[submissions->number] = -errno;
        for (long left = begun, ended; left > 0; left -= MAX(0, ended)) { /* a signal may interrupt it */
            ended = syscall(SYS_io_getevents, queue, left, left, completions, 0l);
            FOR(j, MAX(0, ended)) {
                int64_t at = completions[j].number, got = completions[j].got, before = spans.offsets[at] % sector;
                spans.got[at] = got < 0 ? got : MIN(MAX(0, got - before), spans.sizes[at]);
            }
        }
    }
    return used;
}

/* A span that begins soon after the one before joins its read, so `room` has JOINED_GAP more for each, and the columns
   are followed by as many for the joined reads. Any other `way` is the sector of direct reads. */
uint64_t read_spans(int64_t *columns, size_t total, char *room, uint32_t way, uint32_t *misses, uint64_t queue) {
    Spans own = spans_in(columns, total), joined = spans_in(columns + 7 * total, total);
    int64_t j = -1;
    FOR(i, total) {
        uint64_t past = i ? own.offsets[i] - joined.offsets[j] : 0;
        if (!i || own.files[i] != joined.files[j] || own.direct_files[i] != joined.direct_files[j] ||
            own.groups[i] != joined.groups[j] || past > joined.sizes[j] + JOINED_GAP)
            past = 0, j++, joined.files[j] = own.files[i], joined.offsets[j] = own.offsets[i], joined.groups[j] = own.groups[i],
            joined.direct_files[j] = own.direct_files[i];
        joined.sizes[j] = MAX(joined.sizes[j], past + own.sizes[i]), own.starts[i] = past, own.got[i] = j;
    }
    uint64_t used = way == FROM_CACHE      ? take_cached(joined, j + 1, room)
                    : way == THROUGH_CACHE ? read_through_cache(joined, j + 1, room)
                                           : read_directly(joined, j + 1, room, queue, way);
    FOR(i, total) {
        int64_t got = joined.got[j = own.got[i]], past = own.starts[i];
        own.starts[i] += joined.starts[j], own.got[i] = got < 0 ? got : MIN(MAX(0, got - past), own.sizes[i]);
        if (joined.groups[j] < 0) misses[own.groups[i]]++;
    }
    return used;
}

void wipe_room(char *room, size_t bytes) { memset(room, 0, bytes); }
