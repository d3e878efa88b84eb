/* Formats and maps the arena. Functions that can fail leave the reason in errno. */
#include <errno.h>
#include <sys/mman.h>
#include <unistd.h>

#include "layout.h"

int ix_format(int fd, uint32_t writers, uint32_t readers, uint64_t heap_bytes, uint64_t budget_bytes, uint64_t seed) {
    if (writers < 1 || writers > MAX_WRITERS || readers > MAX_READERS) return errno = EINVAL, -1;
    Header header = {FORMAT, 2 * ROUND_UP(heap_bytes, HUGE_PAGE), budget_bytes, seed, writers, readers, .epoch = {1}};
    if (region_start(&header, writers) / LINE >> (64 - ROW_BITS)) return errno = EFBIG, -1; /* see List */
    if (ftruncate(fd, region_start(&header, writers))) return -1;
    return pwrite(fd, &header, offsetof(Header, used_bytes), 0) < 0 ? -1 : 0;
}

Arena *ix_map(int fd) {
    Header header = {0};
    if (pread(fd, &header, offsetof(Header, epoch), 0) < 0) return NULL;
    if (header.format != FORMAT) return errno = EPROTO, NULL;

    /* Huge pages can only be mapped at addresses that are aligned as they are in the file. */
    uint64_t bytes = region_start(&header, header.writers);
    char *reserved = mmap(NULL, bytes + HUGE_PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (reserved == MAP_FAILED) return NULL;
    char *base = (char *)ROUND_UP((uintptr_t)reserved, HUGE_PAGE);
    if (base > reserved) munmap(reserved, base - reserved);
    munmap(base + bytes, reserved + HUGE_PAGE - base);
    if (mmap(base, bytes, PROT_READ, MAP_SHARED | MAP_FIXED, fd, 0) == MAP_FAILED ||
        mprotect(base, HUGE_PAGE, PROT_READ | PROT_WRITE) || madvise(base, bytes, MADV_DONTDUMP)) {
        munmap(base, bytes);
        return NULL;
    }
    Arena *arena = scratch_alloc(sizeof *arena);
    *arena = (Arena){.base = base, .bytes = bytes, .header = (Header *)base};
    return arena;
}

void ix_unmap(Arena *arena) {
    if (arena->heap) heap_delete(arena->heap), heap_delete(arena->large_lists);
    munmap(arena->base, arena->bytes);
    free(arena);
}

/* Makes this mapping the writer of one region. The heap's free lists are private, so a region is claimed only once. */
int ix_claim(Arena *arena, uint32_t slot) {
    Header *header = arena->header;
    if (slot >= header->writers) return errno = EINVAL, -1;
    uint64_t unclaimed = 0;
    if (!__atomic_compare_exchange_n(&header->used_bytes[slot].value, &unclaimed, LINE, false, __ATOMIC_SEQ_CST,
                                     __ATOMIC_SEQ_CST))
        return errno = EBUSY, -1;
    Offset start = region_start(header, slot), middle = start + header->region_bytes / 2;
    if (mprotect(at(arena, start), header->region_bytes, PROT_READ | PROT_WRITE)) return -1;
    arena->slot = slot;
    arena->heap = heap_new(arena, start + (sizeof(Offset) << BUCKET_BITS), middle);
    arena->large_lists = heap_new(arena, middle, start + header->region_bytes);
    return 0;
}

uint64_t ix_used_bytes(const Arena *arena) { return LOAD(arena->header->used_bytes[arena->slot].value); }

int64_t ix_spare_bytes(const Arena *arena) {
    int64_t spare = arena->header->budget_bytes;
    for (uint32_t slot = 0; slot < arena->header->writers; slot++) spare -= LOAD(arena->header->used_bytes[slot].value);
    return spare;
}

uint64_t next_epoch(Arena *arena) { return __atomic_add_fetch(&arena->header->epoch.value, 1, __ATOMIC_SEQ_CST); }

uint32_t bucket_of(const Header *header, uint32_t shard, const char *tenant) {
    return hash_bytes(tenant, DIGEST_BYTES, header->seed + shard) >> (64 - BUCKET_BITS);
}
