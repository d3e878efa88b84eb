/* The few loops of a writer that numpy cannot do, or only with dozens of calls for a small write. */
/* A term's postings begin at the last one's end. */
typedef struct __attribute__((packed)) {
    uint64_t hash;
    uint32_t end;
} Term;

int swap_word(uint64_t *word, uint64_t expected, uint64_t value) {
    bool swapped = __atomic_compare_exchange_n(word, &expected, value, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
    return swapped;
}

/* With no source, it zeroes them. */
void copy_spans(char *to, const Offset *starts, const char *from, const Offset *sources, const uint64_t *sizes,
                uint32_t count) {
    FOR(i, count) {
        if (i + 8 < count) fetch(to + starts[i + 8], MIN(sizes[i + 8], 1024));
        from ? memcpy(to + starts[i], from + sources[i], sizes[i]) : memset(to + starts[i], 0, sizes[i]);
    }
}

/* The rows begin on disk. */
void add_rows(Row *rows, const uint32_t *numbers, uint32_t items, const char *keys, const uint32_t *chunk_counts,
              const uint64_t *locators, const char *has_vector, const uint16_t *words, Document *documents) {
    FOR(item, items)
        FOR(chunk, chunk_counts[item]) {
            Row row = {{0},
                       ON_DISK | *locators++,
                       numbers[chunk + 1 < chunk_counts[item]],
                       *words++,
                       chunk | *has_vector++ * HAS_VECTOR};
            *documents++ = (Document){*numbers | (chunk ? CONTINUES : 0), eight(keys + 16 * item) - chunk};
            memcpy(row.key, keys + 16 * item, sizeof row.key);
            rows[*numbers++] = row;
        }
}

/* Gives rows that are on disk their fine vectors, and their hits, of which there is a line for each. */
void write_payloads(char *arena, Offset to, Row *rows, const uint32_t *numbers, uint32_t count, const char *vectors,
                    uint32_t dim, const float *signs, const char *hits) {
    FOR(i, count) {
        Row *row = rows + numbers[i];
        uint64_t locator = row->place - ON_DISK, length = strchr(hits, '\n') - hits, fines = row->chunk / HAS_VECTOR;
        encode_rows(vectors, fines, dim, 4, signs, 0, arena + to);
        char *hit = memcpy(mempcpy(arena + to + fines * fine_bytes(dim), &locator, 8), hits, length);
        __atomic_store_n(&row->place, (hit - arena) << HIT_BITS | length, __ATOMIC_RELEASE);
        vectors += fines * 4 * dim;
        hits += length + 1;
        to = hit + length - arena;
    }
}

/* Counts the stretches of a page that are not zero, though no row's payload lies there. `owners` are in its order. */
uint32_t unowned_stretches(const char *arena, Offset from, Offset to, const Row *rows, const uint32_t *owners,
                           uint32_t count, uint32_t dim) {
    uint32_t dirty = 0;
    FOR(i, count + 1) {
        const Row *row = i < count ? rows + owners[i] : 0;
        Offset hit = row ? row->place >> HIT_BITS : to;
        if (row && (hit < from || hit >= to)) continue;
        Offset start = row ? hit - 8 - (row->chunk & HAS_VECTOR ? fine_bytes(dim) : 0) : to;
        dirty += start > from && (arena[from] || memcmp(arena + from, arena + from + 1, start - from - 1));
        from = row ? hit + row->place % (1 << HIT_BITS) : to;
    }
    return dirty;
}

#define ROW_MASK 0xFFFFFF /* A slot of the table of keys is eight bits of a key << 24 | the item's first row. */
INLINE uint32_t slot_of(uint64_t key, uint32_t slot_count) { return (key >> 32) * slot_count >> 32; }
INLINE uint32_t after(uint32_t slot, uint32_t slot_count) { return slot + 1 < slot_count ? slot + 1 : 0; }
INLINE uint32_t check_of(uint64_t key) { return ((uint32_t)key | 1) << 24; }

/* Gives some first rows a slot, or takes theirs away. Later slots then move up, so that nothing shows where it was.
   Returns how many it has taken away. */
uint32_t set_slots(const Row *rows, uint32_t *slots, uint32_t slot_count, const uint32_t *firsts, uint32_t count,
                   int forget) {
    uint32_t taken = 0;
    FOR(i, count) {
        if (i + 8 < count) __builtin_prefetch(slots + slot_of(rows[firsts[i + 8]].key[1], slot_count));
        uint32_t hole = slot_of(rows[firsts[i]].key[1], slot_count), own = check_of(rows[firsts[i]].key[1]) | firsts[i];
        while (slots[hole] && slots[hole] != own) hole = after(hole, slot_count);
        for (uint32_t slot = hole; forget && slots[hole] && slots[slot = after(slot, slot_count)];) {
            if (slot - slot_of(rows[slots[slot] & ROW_MASK].key[1], slot_count) < slot - hole) continue;
            slots[hole] = slots[slot];
            hole = slot;
        }
        taken += slots[hole] != 0;
        slots[hole] = forget ? 0 : own;
    }
    return taken;
}

/* Counts the live rows of each key, from zero, and of all. Lists the first `room`, end to end. */
uint32_t find_items(const Row *rows, const uint8_t *live, const uint32_t *slots, uint32_t slot_count, const char *keys,
                    uint32_t count, uint32_t *counts, uint32_t *found, uint32_t room) {
    uint32_t all = 0;
    FOR(i, count) {
        if (i + 8 < count) __builtin_prefetch(slots + slot_of(eight(keys + 16 * (i + 8) + 8), slot_count));
        uint64_t key = eight(keys + 16 * i + 8);
        for (uint32_t slot = slot_of(key, slot_count); slots[slot] && !counts[i]; slot = after(slot, slot_count)) {
            uint32_t row = slots[slot] & ROW_MASK;
            if (slots[slot] - row != check_of(key) || !live[row] || rows[row].chunk % HAS_VECTOR) continue;
            if (memcmp(rows[row].key, keys + 16 * i, 16)) continue;
            for (uint32_t last = ~row; row != last; row = rows[last = row].next, counts[i]++)
                if (all++ < room) found[all - 1] = row;
        }
    }
    return all;
}

INLINE uint64_t mix(uint64_t value) {
    unsigned __int128 product = (unsigned __int128)value * 0x9E3779B97F4A7C15;
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

void hash_tags(const char *tags, uint32_t count, uint64_t seed, uint64_t *hashes) {
    FOR(i, count) hashes[i] = mix(mix(mix(~seed ^ eight(tags + 16 * i)) ^ eight(tags + 16 * i + 8))) & ~1ull;
}

/* A zero ends each word, and seven more bytes follow the last. The byte 0xFF ends a chunk, and `ends` then gets the
   count of words so far. Returns that of all. */
uint32_t hash_words(const char *text, size_t length, uint64_t seed, uint64_t *hashes, uint32_t *ends) {
    uint32_t count = 0;
    for (const char *end = text + length; text < end; text++) {
        uint64_t hash = seed, some, zeros;
        if ((uint8_t)*text == 0xFF) *ends++ = count;
        if (!*text || (uint8_t)*text == 0xFF) continue;
        for (; some = eight(text), !(zeros = (some - 0x0101010101010101) & ~some & 0x8080808080808080); text += 8)
            hash = mix(hash ^ some);
        text += __builtin_ctzll(zeros) / 8;
        hashes[count++] = mix(mix(hash ^ (some & (zeros ^ (zeros - 1))))) & ~1ull;
    }
    return count;
}

/* Copies the postings whose documents have a new number, and the terms that still have any. Returns how many terms.
   There must be room for one more of each. */
uint32_t filter_postings(const uint32_t *from, const char *old_terms, uint32_t term_count, const uint32_t *renumbered,
                         uint32_t *to, char *new_terms, uint32_t *kept_before) {
    const Term *terms = (const Term *)old_terms;
    uint32_t kept = 0, count = 0;
    FOR(i, term_count ? terms[term_count - 1].end : 0) {
        to[kept] = renumbered[from[i] >> 16] << 16 | (uint16_t)from[i];
        kept_before[i + 1] = kept += renumbered[from[i] >> 16] < MAX_DOCS;
    }
    for (uint32_t t = 0, last = 0; t < term_count; last = kept_before[terms[t++].end]) {
        ((Term *)new_terms)[count] = (Term){terms[t].hash, kept_before[terms[t].end]};
        count += kept_before[terms[t].end] > last;
    }
    return count;
}
