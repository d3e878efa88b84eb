/* A writer's loops over rows. A slot of the table of keys is eight bits of the key << 24 | the item's first row. */
#include "kernel.h"

enum { ROW_MASK = (1 << 24) - 1 };

int swap_word(uint64_t *word, uint64_t expected, uint64_t value) {
    bool swapped = __atomic_compare_exchange_n(word, &expected, value, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
    return __atomic_thread_fence(__ATOMIC_SEQ_CST), swapped;
}

/* The codes lie end to end, and name no row. */
void encode_rows(const char *vectors, uint32_t count, uint32_t dim, uint32_t bits, const float *signs, uint32_t *codes) {
    float turned[MAX_DIM] __attribute__((aligned(LINE)));
    FOR(i, count) {
        rotate(vectors + 4 * (size_t)dim * i, dim, signs, turned);
        encode(turned, dim, bits, codes + i * block_lines(dim, bits));
    }
}

/* The rows are on disk. Their codes go to `blocks`, from `lane` on, unless there are no blocks. */
void write_rows(char *arena, Row *rows, const uint32_t *numbers, uint32_t items, const char *keys,
                const uint32_t *chunk_counts, const uint64_t *locators, const uint64_t *origins,
                const char *has_vector, const uint32_t *codes,
                uint32_t dim, uint32_t bits, const Lanes *blocks, uint32_t lane, uint32_t *firsts) {
    FOR(item, items)
        FOR(chunk, chunk_counts[item]) {
            Row row = {{eight(keys + 16 * item), eight(keys + 16 * item + 8)},
                       ON_DISK | *locators++,
                       numbers[chunk + 1 < chunk_counts[item]],
                       .chunk = chunk | (*has_vector ? HAS_VECTOR : 0)};
            if (chunk + 1 == chunk_counts[item]) row.next = LAST_ROW + locators[-1] - origins[item];
            if (!chunk) firsts[item] = *numbers;
            if (*has_vector++ && blocks) {
                put_code(arena + (blocks[lane / LANES] >> 16), lane % LANES, codes, *numbers, dim, bits, ABREAST(bits));
                codes += block_lines(dim, bits), lane++;
            }
            rows[*numbers++] = row;
        }
}

/* Copies each row's code to the place that its home's cursor names, in a slab of codes that lie end to end. */
void scatter_codes(uint32_t *slab, uint32_t *cursors, const uint16_t *homes, const uint32_t *numbers, uint32_t count,
                   const uint32_t *codes, uint32_t lines) {
    FOR(i, count) {
        if (i + 16 < count) fetch((char *)(slab + (size_t)cursors[homes[i + 16]] * lines), MIN(4 * lines, 256));
        uint32_t *to = memcpy(slab + (size_t)cursors[homes[i]]++ * lines, codes + i * lines, 4 * lines);
        *to = numbers[i] << 8 | *to % 256;
    }
}

/* Brings rows that are on disk into memory. `hits` has a line for each. */
void write_payloads(char *arena, Offset payload, Row *rows, const uint32_t *numbers, uint32_t count,
                    const char *vectors, uint32_t dim, const float *signs, const char *hits) {
    float turned[MAX_DIM] __attribute__((aligned(LINE)));
    FOR(i, count) {
        Row *row = rows + numbers[i];
        if (row->chunk & HAS_VECTOR) {
            rotate(vectors, dim, signs, turned), vectors += 4 * dim;
            encode_fine(turned, dim, arena + payload), payload += fine_bytes(dim);
        }
        uint64_t locator = row->place - ON_DISK, length = strchr(hits, '\n') - hits;
        memcpy(arena + payload, &locator, 8), memcpy(arena + payload + 8, hits, length);
        __atomic_store_n(&row->place, (payload + 8) << HIT_BITS | length, __ATOMIC_RELEASE);
        hits += length + 1, payload += 8 + length;
    }
}

INLINE uint32_t slot_of(uint64_t key, uint32_t slot_count) { return (key >> 32) * slot_count >> 32; }
INLINE uint32_t after(uint32_t slot, uint32_t slot_count) { return slot + 1 < slot_count ? slot + 1 : 0; }
INLINE uint32_t check_of(uint64_t key) { return ((uint32_t)key | 1) << 24; }

void note_items(const Row *rows, uint32_t *slots, uint32_t slot_count, const uint32_t *firsts, uint32_t count) {
    FOR(i, count) {
        if (i + 8 < count) __builtin_prefetch(slots + slot_of(rows[firsts[i + 8]].key[1], slot_count));
        uint32_t slot = slot_of(rows[firsts[i]].key[1], slot_count);
        while (slots[slot]) slot = after(slot, slot_count);
        slots[slot] = check_of(rows[firsts[i]].key[1]) | firsts[i];
    }
}

/* Of those rows that have a slot. Later ones move up, so that nothing shows where it was. Returns how many. */
uint32_t forget_items(const Row *rows, uint32_t *slots, uint32_t slot_count, const uint32_t *numbers, uint32_t count) {
    uint32_t found = 0;
    FOR(i, count) {
        uint32_t hole = slot_of(rows[numbers[i]].key[1], slot_count);
        if (rows[numbers[i]].chunk % HAS_VECTOR) continue;
        while (slots[hole] && (slots[hole] & ROW_MASK) != numbers[i]) hole = after(hole, slot_count);
        if (!slots[hole]) continue;
        for (uint32_t slot = hole; slots[slot = after(slot, slot_count)];) {
            uint32_t home = slot_of(rows[slots[slot] & ROW_MASK].key[1], slot_count);
            if (slot - home >= slot - hole) slots[hole] = slots[slot], hole = slot;
        }
        slots[hole] = 0, found++;
    }
    return found;
}

/* Gives each key's first live row, or UINT32_MAX, and returns how many it found. Slots of dead rows are passed over. */
uint32_t find_items(const Row *rows, const uint8_t *live, const uint32_t *slots, uint32_t slot_count, const char *keys,
                    uint32_t count, uint32_t *firsts) {
    uint32_t found = 0;
    FOR(i, count) {
        if (i + 16 < count) __builtin_prefetch(slots + slot_of(eight(keys + 16 * (i + 16) + 8), slot_count));
        if (i + 8 < count)
            __builtin_prefetch(rows + (slots[slot_of(eight(keys + 16 * (i + 8) + 8), slot_count)] & ROW_MASK));
        uint64_t key = eight(keys + 16 * i + 8);
        firsts[i] = UINT32_MAX;
        for (uint32_t slot = slot_of(key, slot_count); slots[slot]; slot = after(slot, slot_count)) {
            uint32_t row = slots[slot] & ROW_MASK;
            if (slots[slot] - row != check_of(key) || !live[row] || rows[row].chunk % HAS_VECTOR) continue;
            if (!memcmp(rows[row].key, keys + 16 * i, 16)) {
                firsts[i] = row, found++;
                break;
            }
        }
    }
    return found;
}

/* Fills in so many of each item's rows, and leaves the places of an item that is missing or shorter as they are. */
void list_rows(const Row *rows, const uint32_t *firsts, const uint32_t *chunks, uint32_t count, uint32_t *numbers) {
    for (uint32_t i = 0; i < count; numbers += chunks[i++])
        for (uint32_t at = 0, row = firsts[i]; at < chunks[i] && row < LAST_ROW; row = rows[row].next)
            numbers[at++] = row;
}

/* Gives each item's rows its value, and lists them. `tally` has the words of the live rows, then the rows by value. */
void switch_items(const Row *rows, uint8_t *live, const uint32_t *firsts, uint32_t count, const char *values,
                  uint32_t *switched, int64_t *tally, UndoLog *log) {
    FOR(i, count)
        for (uint32_t row = firsts[i]; row < LAST_ROW && live[row] != values[i]; row = rows[row].next) {
            tally[values[i] | live[row]] += values[i] ? 1 : -1,
                tally[0] += values[i] ? rows[row].words : -rows[row].words;
            log_word(log, live + row), live[row] = values[i], *switched++ = row;
        }
}

/* Clears the bytes of one kind's rows whose keys begin with 16 bits from `first` to before `end`. `tally` gains the rows
   that are left, and their words. */
void leave_out(const Row *rows, uint8_t *live, uint32_t count, uint8_t kind, uint32_t first, uint32_t end,
               uint64_t *tally) {
    uint64_t left = 0, words = 0;
    FOR(i, count) {
        bool stays = (live[i] != kind) | (__builtin_bswap16(rows[i].key[0]) - first >= end - first);
        live[i] *= stays, left += live[i] != 0, words += (live[i] != 0) * rows[i].words;
    }
    tally[0] += left, tally[1] += words;
}

void copy_spans(char *arena, const Offset *from, const Offset *to, const uint64_t *sizes, uint32_t count) {
    FOR(i, count) memcpy(arena + to[i], arena + from[i], sizes[i]);
}

INLINE Offset payload_start(const Row *row, uint32_t dim) {
    return (row->place >> HIT_BITS) - 8 - (row->chunk & HAS_VECTOR ? fine_bytes(dim) : 0);
}
INLINE Offset payload_end(const Row *row) { return (row->place >> HIT_BITS) + row->place % (1 << HIT_BITS); }

/* Zeroes rows and their payloads, and returns the bytes of those. */
uint64_t wipe_rows(char *arena, Row *rows, const uint32_t *numbers, uint32_t count, uint32_t dim) {
    uint64_t bytes = 0;
    FOR(i, count) {
        Row *row = rows + numbers[i], *coming = rows + numbers[MIN(i + 6, count - 1)];
        __builtin_prefetch(rows + numbers[MIN(i + 16, count - 1)]);
        if (coming->place < ON_DISK)
            fetch(arena + payload_start(coming, dim), MIN(payload_end(coming) - payload_start(coming, dim), 1024));
        size_t size = row->place < ON_DISK ? payload_end(row) - payload_start(row, dim) : 0;
        if (size) memset(arena + payload_start(row, dim), 0, size);
        *row = (Row){0}, bytes += size;
    }
    return bytes;
}

/* Copies the keys of the live items. Returns how many unknown rows are not zero << 32 | the number of keys. */
uint64_t check_rows(const Row *rows, uint32_t from, uint32_t to, const Known *known, char *keys) {
    uint64_t wrong = 0, count = 0;
    for (const Row *row = rows + from; from < to; from++, row++) {
        memcpy(keys + 16 * count, row->key, 16), count += known->live[from] && !(row->chunk % HAS_VECTOR);
        wrong += !is_known(known, from) && memcmp(row, &(Row){0}, sizeof *row);
    }
    return wrong << 32 | count;
}

/* How many stretches of a page are not zero, though no row's payload lies there. `owners` are in the page's order. */
uint32_t check_page(const char *arena, Offset from, Offset to, const Row *rows, const uint32_t *owners, uint32_t count,
                    uint32_t dim) {
    uint32_t dirty = 0;
    FOR(i, count + 1) {
        const Row *row = i < count ? rows + owners[i] : 0;
        if (row && (row->place >> HIT_BITS < from || row->place >> HIT_BITS >= to)) continue;
        Offset start = row ? payload_start(row, dim) : to;
        dirty += start > from && (arena[from] || memcmp(arena + from, arena + from + 1, start - from - 1));
        from = row ? payload_end(row) : to;
    }
    return dirty;
}
