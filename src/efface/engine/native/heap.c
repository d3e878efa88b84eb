/* A writer's allocator inside the arena: segregated free lists, and neighbours that merge when freed.

   Free memory holds nothing but the allocator's own links. That is what makes removal provable, and it is why no
   ordinary allocator is used. Safe to call from several threads. */
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>

#include "layout.h"

#ifndef MADV_COLLAPSE
#define MADV_COLLAPSE 25
#endif

/* Lies just before a block. Sizes include it and are whole cache lines. */
typedef struct {
    uint64_t previous_bytes;
    uint64_t bytes : 63, is_free : 1;
} Edge;

typedef struct {
    Offset next, previous;
} Links;

enum { EXACT_CLASSES = 64, CLASSES = 512 };
#define SMALL_HEAP (4 * HUGE_PAGE)  /* below this a heap is not worth huge pages */
#define LARGE_HOLE (32 * HUGE_PAGE) /* from this size on, a hole goes back to the system */

struct Heap {
    Arena *arena;
    pthread_mutex_t lock;
    Offset top, end; /* blocks lie below `top`, which has an edge of size 0 */
    Offset huge_until;
    uint64_t *used_bytes; /* of both of the writer's heaps */
    uint64_t filled[CLASSES / 64];
    Offset first[CLASSES];
};

static void out_of_memory(void) {
    fputs("efface: the search index is out of memory\n", stderr);
    abort();
}

void *scratch_alloc(size_t bytes) {
    void *memory = aligned_alloc(LINE, ROUND_UP(bytes + 1, LINE));
    if (!memory) out_of_memory();
    return memset(memory, 0, bytes);
}

void scratch_free(void *memory, size_t bytes) {
    if (!memory) return;
    memset(memory, 0, bytes);
    __asm__ volatile("" : : "r"(memory) : "memory"); /* or the compiler drops a store that nothing reads */
    free(memory);
}

static Edge *edge(const Heap *heap, Offset block) { return (Edge *)at(heap->arena, block) - 1; }
static Links *links(const Heap *heap, Offset block) { return at(heap->arena, block); }

/* Sixteen classes for each power of two, once sizes are too many to have one each. */
static uint32_t class_of(uint64_t bytes) {
    uint64_t lines = bytes / LINE;
    if (lines < EXACT_CLASSES) return lines;
    uint32_t power = 63 - __builtin_clzll(lines);
    return MIN(CLASSES - 1, EXACT_CLASSES + (power - 6) * 16 + (lines >> (power - 4) & 15));
}

static void set_size(Heap *heap, Offset block, uint64_t bytes) {
    edge(heap, block)->bytes = bytes;
    edge(heap, block + bytes)->previous_bytes = bytes;
}

static void enlist(Heap *heap, Offset block) {
    uint32_t class = class_of(edge(heap, block)->bytes);
    edge(heap, block)->is_free = true;
    *links(heap, block) = (Links){.next = heap->first[class]};
    if (heap->first[class]) links(heap, heap->first[class])->previous = block;
    heap->first[class] = block;
    heap->filled[class / 64] |= 1ull << class % 64;
}

static void delist(Heap *heap, Offset block) {
    uint32_t class = class_of(edge(heap, block)->bytes);
    Links around = *links(heap, block);
    if (around.next) links(heap, around.next)->previous = around.previous;
    *(around.previous ? &links(heap, around.previous)->next : &heap->first[class]) = around.next;
    if (!heap->first[class]) heap->filled[class / 64] &= ~(1ull << class % 64);
    *links(heap, block) = (Links){0};
    edge(heap, block)->is_free = false;
}

static Offset find_free(const Heap *heap, uint64_t bytes) {
    uint32_t class = class_of(bytes);
    if (heap->first[class] && edge(heap, heap->first[class])->bytes >= bytes) return heap->first[class];
    for (class++; class < CLASSES; class = (class / 64 + 1) * 64) {
        uint64_t larger = heap->filled[class / 64] >> class % 64;
        if (larger) return heap->first[class + __builtin_ctzll(larger)];
    }
    return 0;
}

/* A search touches a few lines in each of many pages, so with small pages it mostly waits for the page tables.
   A kernel that cannot do this just leaves the pages small. */
static void ask_for_huge_pages(Heap *heap, Offset from, Offset to) {
    for (; from < to; from += HUGE_PAGE) {
        (void)*(volatile char *)at(heap->arena, from); /* a range with no page at all is refused */
        madvise(at(heap->arena, from), HUGE_PAGE, MADV_COLLAPSE);
    }
}

Heap *heap_new(Arena *arena, Offset start, Offset end) {
    Heap *heap = scratch_alloc(sizeof *heap);
    *heap = (Heap){.arena = arena, .top = start + LINE, .end = end - HUGE_PAGE};
    heap->huge_until = start / HUGE_PAGE * HUGE_PAGE + SMALL_HEAP;
    heap->used_bytes = &arena->header->used_bytes[arena->slot].value;
    pthread_mutex_init(&heap->lock, NULL);
    return heap;
}

void heap_delete(Heap *heap) {
    pthread_mutex_destroy(&heap->lock);
    free(heap);
}

static Offset allocate(Heap *heap, uint64_t wanted, uint64_t least_hole) {
    uint64_t bytes = ROUND_UP(wanted + sizeof(Edge), LINE);
    pthread_mutex_lock(&heap->lock);
    Offset block = find_free(heap, MAX(bytes, least_hole)), huge_from = heap->huge_until, huge_to = 0;
    if (block) {
        delist(heap, block);
        uint64_t rest = edge(heap, block)->bytes - bytes;
        if (rest + bytes >= LARGE_HOLE) /* its pages have been given back */
            huge_from = ROUND_UP(block + LINE, HUGE_PAGE), huge_to = ROUND_UP(block + bytes + LINE, HUGE_PAGE);
        if (rest) {
            set_size(heap, block + bytes, rest);
            enlist(heap, block + bytes);
        }
    } else {
        if (bytes > heap->end - heap->top) out_of_memory();
        block = heap->top;
        heap->top += bytes;
        huge_to = heap->huge_until = MAX(huge_from, ROUND_UP(heap->top + LINE, HUGE_PAGE));
    }
    set_size(heap, block, bytes);
    __atomic_add_fetch(heap->used_bytes, bytes, __ATOMIC_RELAXED);
    pthread_mutex_unlock(&heap->lock);
    ask_for_huge_pages(heap, huge_from, huge_to);
    return block;
}

Offset heap_alloc(Heap *heap, uint64_t bytes) { return allocate(heap, bytes, 0); }
Offset heap_alloc_apart(Heap *heap, uint64_t bytes) { return allocate(heap, bytes, LARGE_HOLE); }

uint64_t heap_size(const Heap *heap, Offset block) { return edge(heap, block)->bytes - sizeof(Edge); }

/* Gives back the huge pages that freeing [from, to) has left wholly inside the hole at `hole`. */
static void punch(Heap *heap, Offset hole, uint64_t bytes, Offset from, Offset to) {
    from = MAX(ROUND_UP(hole + sizeof(Links), HUGE_PAGE), from / HUGE_PAGE * HUGE_PAGE);
    to = MIN((hole + bytes - sizeof(Edge)) / HUGE_PAGE * HUGE_PAGE, ROUND_UP(to, HUGE_PAGE));
    void *start = at(heap->arena, from);
    if (from < to && madvise(start, to - from, MADV_REMOVE) && errno == EINVAL) { /* locked, against swap */
        munlock(start, to - from);
        madvise(start, to - from, MADV_REMOVE);
        mlock2(start, to - from, MLOCK_ONFAULT);
    }
}

static void release(Heap *heap, Offset block) {
    uint64_t bytes = edge(heap, block)->bytes;
    __atomic_sub_fetch(heap->used_bytes, bytes, __ATOMIC_RELAXED);
    Offset from = block, to = block + bytes; /* what has not been given back yet */
    Edge *after = edge(heap, block + bytes);
    if (after->is_free) {
        delist(heap, block + bytes);
        if (after->bytes < LARGE_HOLE) to += after->bytes;
        bytes += after->bytes;
        *after = (Edge){0};
    }
    uint64_t before = edge(heap, block)->previous_bytes;
    if (before && edge(heap, block - before)->is_free) {
        *edge(heap, block) = (Edge){0};
        block -= before;
        bytes += before;
        delist(heap, block);
        if (before < LARGE_HOLE) from = block;
    }
    set_size(heap, block, bytes);
    enlist(heap, block);
    if (bytes >= LARGE_HOLE) punch(heap, block, bytes, from, to);
}

void heap_free(Heap *heap, Offset block) {
    memset(at(heap->arena, block), 0, heap_size(heap, block));
    pthread_mutex_lock(&heap->lock);
    release(heap, block);
    pthread_mutex_unlock(&heap->lock);
}

/* The end that is cut off must still be zero. */
void heap_shrink(Heap *heap, Offset block, uint64_t wanted) {
    uint64_t bytes = ROUND_UP(wanted + sizeof(Edge), LINE), rest = edge(heap, block)->bytes - bytes;
    if (!rest) return;
    pthread_mutex_lock(&heap->lock);
    set_size(heap, block + bytes, rest);
    set_size(heap, block, bytes);
    release(heap, block + bytes);
    pthread_mutex_unlock(&heap->lock);
}
