/* A reader's working memory, and the heap that keeps its best rows. */
#include "reader.h"

enum { COUNTED = 256 };

void *reserve(Reader *reader, int which, size_t bytes) {
    Buffer *buffer = reader->buffers + which;
    if (bytes >= buffer->room) {
        Buffer larger = {scratch_alloc(2 * bytes + LINE), 2 * bytes + LINE};
        if (buffer->room) memcpy(larger.bytes, buffer->bytes, buffer->room);
        scratch_free(buffer->bytes, buffer->room);
        *buffer = larger;
    }
    return buffer->bytes;
}

Best new_best(Reader *reader, int buffer, uint32_t room) {
    return (Best){reserve(reader, buffer, room * sizeof(Found)), 0, room};
}

static inline bool worse(const Found *a, const Found *b) {
    return a->score < b->score || (a->score == b->score && a->row > b->row);
}

static void replace_worst(Found *heap, uint32_t count, Found found) {
    uint32_t place = 0;
    for (uint32_t child; (child = 2 * place + 1) < count; place = child) {
        child += child + 1 < count && worse(heap + child + 1, heap + child);
        if (!worse(heap + child, &found)) break;
        heap[place] = heap[child];
    }
    heap[place] = found;
}

void offer(Best *best, Found found) {
    Found *heap = best->found;
    if (best->count == best->room) {
        if (worse(heap, &found)) replace_worst(heap, best->count, found);
        return;
    }
    uint32_t place = best->count++;
    for (; place && worse(&found, heap + (place - 1) / 2); place = (place - 1) / 2) heap[place] = heap[(place - 1) / 2];
    heap[place] = found;
}

/* Puts each row at the number of rows that beat it. That is quadratic, but vectorises and has no branch. */
static void sort_by_counting(Best *best) {
    Found unsorted[COUNTED];
    int64_t keys[COUNTED];
    size_t count = best->count;
    memcpy(unsorted, best->found, count * sizeof(Found));
    for (size_t i = 0; i < count; i++) {
        int32_t bits;
        memcpy(&bits, &unsorted[i].score, sizeof bits);
        int64_t ordered = bits < 0 ? -(bits & INT32_MAX) : bits;
        keys[i] = ordered * (1ll << 32) - (uint32_t)(unsorted[i].row * COUNTED + i); /* no two are equal */
    }
    for (size_t i = 0; i < count; i++) {
        size_t place = 0;
        for (size_t other = 0; other < count; other++) place += keys[other] > keys[i];
        best->found[place] = unsorted[i];
    }
}

/* Best first. It is no heap afterwards. */
void sort_best(Best *best) {
    if (best->count <= COUNTED) return sort_by_counting(best);
    for (uint32_t count = best->count; count > 1; count--) {
        Found worst = best->found[0];
        replace_worst(best->found, count - 1, best->found[count - 1]);
        best->found[count - 1] = worst;
    }
}

/* Fills in where a row's hit is. Returns where its payload is, or 0. */
Offset locate(Reader *reader, const View *view, Found *found) {
    const Row *row = view_row(reader, view, found->row);
    uint64_t place = LOAD(row->place);
    Offset payload = payload_at(place);
    found->locator = payload ? 0 : place & ~ON_DISK, found->hit_bytes = row->hit_bytes;
    found->hit = payload ? payload + (row->has_vector ? fine_bytes(reader->width) : 0) : 0;
    check_pin(reader);
    return payload;
}
