/* A row is one chunk. It is added hidden, switched live, hidden again, and at last released for reuse. */
#include "layout.h"

static Row *row_at(const Writer *writer, const Part *part, uint32_t row) {
    return row_of(writer->arena, at(writer->arena, part->rows), row);
}

static uint32_t pages_for(uint32_t capacity) { return (capacity + PAGE_ROWS - 1) / PAGE_ROWS; }

static void grow(Writer *writer, Part *part, uint32_t count) {
    count += part->capacity / (count < PAGE_ROWS ? 4 : 32);
    uint32_t capacity = MIN(PART_ROWS, ROUND_UP(count, count < PAGE_ROWS ? 64 : PAGE_ROWS));
    Offset old = part->rows, short_page = 0;
    Offset offset = take_block(writer, sizeof(Rows) + capacity / 8 + pages_for(capacity) * sizeof(Offset));
    Rows *rows = at(writer->arena, offset), *old_rows = at(writer->arena, old);
    Offset *pages = pages_of(rows, rows->capacity = capacity);
    if (old) {
        memcpy(rows->live, old_rows->live, part->capacity / 8);
        memcpy(pages, pages_of(old_rows, part->capacity), pages_for(part->capacity) * sizeof(Offset));
        if (part->capacity < PAGE_ROWS) short_page = pages[0];
    }
    for (uint32_t page = part->capacity / PAGE_ROWS; page < pages_for(capacity); page++)
        pages[page] = take_block(writer, MIN(capacity, PAGE_ROWS) * sizeof(Row));
    if (short_page) memcpy(at(writer->arena, pages[0]), at(writer->arena, short_page), part->high_water * sizeof(Row));
    part->capacity = capacity;
    STORE(part->rows, offset);
    retire_after_thread(writer, old), retire_after_thread(writer, short_page);
}

/* Of a part that no reader can see, and whose rows have no payloads. */
void ix_retire_rows(Writer *writer, Part *part) {
    for (uint32_t page = 0; page < pages_for(part->capacity); page++)
        ix_retire(writer, pages_of(at(writer->arena, part->rows), part->capacity)[page]);
    ix_retire(writer, part->rows), ix_retire(writer, part->keys);
    part->rows = part->keys = 0;
}

static void take_rows(Writer *writer, Part *part, uint32_t count, uint32_t *numbers) {
    if (part->taken + count > part->capacity) grow(writer, part, part->taken + count);
    for (uint32_t i = 0; i < count; i++) {
        numbers[i] = part->first_free == NO_ROW ? part->high_water++ : part->first_free;
        if (part->first_free != NO_ROW) part->first_free = row_at(writer, part, numbers[i])->next;
    }
    part->taken += count;
}

static uint32_t vector_bytes(const Writer *writer, const Row *row) {
    return row->has_vector ? fine_bytes(padded(writer->slice->dim)) : 0;
}

static Offset make_payload(Writer *writer, const Row *row, const float *turned, const char *hit, uint64_t locator) {
    uint32_t hit_at = vector_bytes(writer, row);
    Offset payload = take_block(writer, hit_at + row->hit_bytes + sizeof locator);
    if (hit_at) encode_fine(turned, padded(writer->slice->dim), at(writer->arena, payload));
    memcpy(at(writer->arena, payload + hit_at), hit, row->hit_bytes);
    memcpy(at(writer->arena, payload + hit_at + row->hit_bytes), &locator, sizeof locator);
    return payload;
}

static Offset add(Writer *writer, Part *part, const Batch *batch, uint32_t *firsts) {
    if (batch->dim) STORE(writer->slice->dim, batch->dim);
    uint32_t width = padded(batch->dim), vectors = 0, chunk = 0;
    size_t codes_bytes = (size_t)blocks_for(batch->rows) * row_lines(width) * LINE;
    Line *codes = scratch_alloc(codes_bytes);
    uint32_t *numbers = scratch_alloc(batch->rows * sizeof *numbers);
    take_rows(writer, part, batch->rows, numbers);
    const char *hit = batch->hits;
    float turned[MAX_DIM] __attribute__((aligned(LINE)));

    for (uint32_t item = 0; item < batch->items; item++) {
        firsts[item] = numbers[chunk];
        for (uint32_t index = 0; index < batch->chunk_counts[item]; index++, chunk++) {
            Row row = {ON_DISK | batch->locators[chunk], .has_vector = batch->has_vector[chunk]};
            row.next = index + 1 < batch->chunk_counts[item] ? numbers[chunk + 1] : NO_ROW;
            memcpy(row.key, batch->keys + (size_t)item * DIGEST_BYTES, DIGEST_BYTES);
            if (row.has_vector) {
                rotate(batch->vectors + (size_t)vectors * batch->dim * sizeof(float), batch->dim, turned);
                encode_row(turned, width, numbers[chunk], codes, vectors++);
            }
            if (batch->hits_bytes) {
                row.hit_bytes = (char *)memchr(hit, '\n', batch->hits + batch->hits_bytes - hit) - hit;
                row.place = make_payload(writer, &row, turned, hit, batch->locators[chunk]);
                hit += row.hit_bytes + 1;
            }
            *row_at(writer, part, numbers[chunk]) = row;
        }
    }
    if (!batch->hits_bytes) part->on_disk += batch->rows;
    if (vectors) add_vectors(writer, part, codes, vectors);
    Offset run = index_words(writer, batch, numbers);
    const Document *documents = run_documents(at(writer->arena, run));
    for (uint32_t i = 0; i < batch->rows; i++) row_at(writer, part, documents[i].row)->words = documents[i].words;
    scratch_free(codes, codes_bytes);
    free(numbers);
    return run;
}

/* Takes the fields of a Batch. Gives each item's first row, and returns an unpublished run of the batch's words. */
Offset ix_add(Writer *writer, Part *part, uint32_t *firsts, uint32_t items, uint32_t rows, uint32_t dim,
              const char *keys, const char *is_artifact, const uint32_t *chunk_counts, const char *tags,
              const uint32_t *tag_counts, const uint64_t *locators, const char *has_vector, const char *vectors,
              const char *words, uint64_t words_bytes, const char *hits, uint64_t hits_bytes) {
    Batch batch = {items,    rows,       dim,     keys,  is_artifact, chunk_counts, tags,      tag_counts,
                   locators, has_vector, vectors, words, words_bytes, hits,         hits_bytes};
    return add(writer, part, &batch, firsts);
}

static void switch_items(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count, bool live) {
    uint64_t *bits = ((Rows *)at(writer->arena, part->rows))->live;
    for (uint32_t item = 0; item < count; item++)
        for (uint32_t row = firsts[item]; row != NO_ROW; row = row_at(writer, part, row)->next) {
            uint64_t mask = 1ull << row % 64;
            STORE(bits[row / 64], live ? bits[row / 64] | mask : bits[row / 64] & ~mask);
            part->live += live ? 1 : -1;
            part->live_words += (live ? 1 : -1) * (int64_t)row_at(writer, part, row)->words;
        }
    /* After the bits: whoever reads the new generation and then searches must find the change. */
    __atomic_store_n(&writer->slice->generation, next_epoch(writer->arena), __ATOMIC_SEQ_CST);
}

/* No live item of the part may have the key of one of these. */
void ix_show(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count) {
    remember_items(writer, part, firsts, count);
    switch_items(writer, part, firsts, count, true);
}

/* Gives the first rows of the items that were live, and returns their number. */
uint32_t ix_hide(Writer *writer, Part *part, const char *keys, uint32_t count, uint32_t *firsts) {
    uint32_t found = forget_items(writer, part, keys, count, firsts);
    if (found) switch_items(writer, part, firsts, found, false);
    return found;
}

void ix_count_swap(Writer *writer) { __atomic_add_fetch(&writer->slice->swaps, 1, __ATOMIC_SEQ_CST); }

/* The rows must be in no list or run that a reader can still see. */
void ix_release(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count) {
    for (uint32_t item = 0; item < count; item++) {
        if (item + 8 < count) __builtin_prefetch(row_at(writer, part, firsts[item + 8]));
        Offset coming = item + 4 < count ? payload_at(row_at(writer, part, firsts[item + 4])->place) : 0;
        if (coming) __builtin_prefetch(at(writer->arena, coming - 1));
        for (uint32_t number = firsts[item], next; number != NO_ROW; number = next) {
            Row *row = row_at(writer, part, number);
            if (payload_at(row->place)) free_block(writer, row->place);
            else part->on_disk--;
            next = row->next;
            *row = (Row){.next = part->first_free};
            part->first_free = number, part->taken--;
        }
    }
}

/* Drops the payloads of a range of rows, and returns the row to go on from. */
uint32_t ix_evict(Writer *writer, Part *part, uint32_t from, uint32_t count) {
    for (; from < part->high_water && count; from++) {
        Row *row = row_at(writer, part, from);
        Offset payload = payload_at(row->place);
        if (!payload) continue;
        part->on_disk++, count--;
        uint64_t locator;
        memcpy(&locator, at(writer->arena, payload + vector_bytes(writer, row) + row->hit_bytes), sizeof locator);
        STORE(row->place, ON_DISK | locator);
        ix_retire(writer, payload);
    }
    return from;
}
