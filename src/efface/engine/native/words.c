/* Turns a batch's words and filter tags into a run. Only their hashes are kept. */
#include "layout.h"

const uint8_t COUNT_FROM_CODE[16] = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 15, 20, 30, 50, 100};
enum { EXACT_LENGTHS = 128, LENGTHS_AN_OCTAVE = 14 };

static uint32_t count_code(uint32_t count) {
    uint32_t code = 0;
    while (code < 15 && COUNT_FROM_CODE[code + 1] <= count) code++;
    return code;
}

static uint32_t length_code(uint32_t words) {
    if (words < EXACT_LENGTHS) return words;
    return MIN(255, EXACT_LENGTHS + (uint32_t)(log2f((float)words / EXACT_LENGTHS) * LENGTHS_AN_OCTAVE + 0.5f));
}

uint32_t length_from_code(uint32_t code) {
    return code < EXACT_LENGTHS ? code : EXACT_LENGTHS * exp2f((float)(code - EXACT_LENGTHS) / LENGTHS_AN_OCTAVE);
}

static inline uint64_t fold(uint64_t a, uint64_t b) {
    unsigned __int128 product = (unsigned __int128)a * b;
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

static inline uint64_t absorb(uint64_t state, uint64_t eight) { return fold(state ^ eight, 0x9E3779B97F4A7C15); }
static inline uint64_t finish(uint64_t state, size_t length) { return fold(state + length, 0xD6E8FEB86659FD93); }

uint64_t hash_bytes(const char *bytes, size_t length, uint64_t seed) {
    uint64_t state = absorb(seed, 0xA0761D6478BD642F);
    for (size_t done = 0; done < length; done += 8) {
        uint64_t eight = 0;
        memcpy(&eight, bytes + done, MIN(8, length - done));
        state = absorb(state, eight);
    }
    return finish(state, length);
}

/* Lower-cases ASCII letters and turns other ASCII into 0, digits and the underscore excepted. The rest of Unicode
   has been dealt with by the caller. */
static void fold_case(uint8_t *text, size_t length) {
    for (size_t i = 0; i < length; i++) {
        uint8_t byte = text[i], lower = byte | 0x20;
        bool letter = (uint8_t)(lower - 'a') < 26, kept = ((uint8_t)(byte - '0') < 10) | (byte == '_') | (byte >= 0x80);
        text[i] = letter ? lower : kept ? byte : 0;
    }
}

/* Hashes the words of folded text. The byte after it is 0, and seven more can be read. */
static size_t hash_words(const char *text, size_t length, uint64_t seed, uint64_t *hashes) {
    size_t count = 0;
    for (size_t place = 0; place < length; place++) {
        size_t start = place;
        uint64_t state = seed, eight, zeros;
        for (;; place += 8) {
            memcpy(&eight, text + place, 8);
            zeros = (eight - 0x0101010101010101) & ~eight & 0x8080808080808080;
            if (zeros) break;
            state = absorb(state, eight);
        }
        uint32_t bytes = __builtin_ctzll(zeros) / 8;
        place += bytes;
        hashes[count] = finish(absorb(state, eight & ((1ull << 8 * bytes) - 1)), place - start);
        count += place > start;
    }
    return count;
}

/* Changes `text`, which has eight zeros after it. `hashes` has room for length / 2 + 2. */
size_t split_words(char *text, size_t length, uint64_t seed, uint64_t *hashes) {
    fold_case((uint8_t *)text, length);
    return hash_words(text, length, seed, hashes);
}

typedef struct {
    uint64_t hash;
    uint32_t documents; /* how many hold it; later, where its next posting goes */
    uint32_t last;      /* its latest occurrence */
} Distinct;

typedef struct {
    uint32_t term, count;
} Occurrence;

/* The distinct terms of a batch, and which of them each document holds. */
typedef struct {
    uint32_t *slots, shift; /* open addressing by the top bits of the hash; term + 1, or 0 */
    Distinct *terms;
    Occurrence *occurrences;
    uint32_t term_count, occurrence_count;
} Tally;

static void note(Tally *tally, uint64_t hash, uint32_t document_start) {
    uint32_t *slot = tally->slots + (hash >> tally->shift);
    while (*slot && tally->terms[*slot - 1].hash != hash) slot++;
    if (!*slot) {
        tally->terms[tally->term_count] = (Distinct){.hash = hash};
        *slot = ++tally->term_count;
    }
    Distinct *term = tally->terms + *slot - 1;
    if (term->documents && term->last >= document_start) {
        tally->occurrences[term->last].count++;
        return;
    }
    term->documents++, term->last = tally->occurrence_count;
    tally->occurrences[tally->occurrence_count++] = (Occurrence){*slot - 1, 1};
}

/* The slots are in order of hash but for collisions, so insertion sort has little to do. */
static void sort_terms(Tally *tally, size_t slot_count) {
    uint32_t *order = tally->slots, count = 0;
    for (size_t slot = 0; slot < slot_count; slot++) {
        uint32_t term = order[slot];
        order[count] = term - 1;
        count += term != 0;
    }
    for (uint32_t i = 1; i < count; i++) {
        uint32_t term = order[i], place = i;
        for (; place && tally->terms[order[place - 1]].hash > tally->terms[term].hash; place--)
            order[place] = order[place - 1];
        order[place] = term;
    }
}

/* Hashes every row's words, and an item's tags after those of its first row. `ends` says where each row's hashes end.
 */
static size_t hash_rows(const Batch *batch, uint64_t seed, char *text, uint64_t *hashes, uint32_t *ends,
                        uint32_t *words) {
    const char *tags = batch->tags, *text_end = text + batch->words_bytes;
    size_t count = 0, row = 0;
    fold_case((uint8_t *)text, batch->words_bytes);
    for (uint32_t item = 0; item < batch->items; tags += batch->tag_counts[item++] * DIGEST_BYTES)
        for (uint32_t index = 0; index < batch->chunk_counts[item]; index++, row++) {
            char *end = memchr(text, 0xFF, text_end - text);
            *end = 0;
            count += words[row] = hash_words(text, end - text, seed, hashes + count);
            text = end + 1;
            for (size_t tag = 0; !index && tag < batch->tag_counts[item]; tag++)
                hashes[count++] = tag_hash(tags + tag * DIGEST_BYTES, seed);
            if (!index && batch->is_artifact[item]) hashes[count++] = tag_hash(ARTIFACT_TAG, seed);
            ends[row] = count;
        }
    return count;
}

static Run *write_run(Writer *writer, Tally *tally, uint32_t count, const uint32_t *rows, const uint32_t *ends,
                      const uint32_t *words) {
    Run *run = new_run(writer, count, tally->occurrence_count, tally->term_count);
    for (uint32_t i = 0, end = 0; i < tally->term_count; i++) {
        Distinct *term = tally->terms + tally->slots[i];
        uint32_t start = end;
        run_terms(run)[i] = (Term){term->hash, end += term->documents};
        term->documents = start;
    }
    uint32_t *postings = run_postings(run);
    for (uint32_t document = 0, i = 0; document < count; document++) {
        uint32_t common = document << POSTING_SHIFT | length_code(words[document]);
        run_documents(run)[document] = (Document){rows[document], words[document], .continues = true};
        run->words += words[document];
        for (; i < ends[document]; i++) {
            Occurrence occurrence = tally->occurrences[i];
            postings[tally->terms[occurrence.term].documents++] = common | count_code(occurrence.count) << 8;
        }
    }
    return run;
}

Offset index_words(Writer *writer, const Batch *batch, const uint32_t *rows) {
    size_t most = batch->words_bytes / 2 + 2;
    for (uint32_t item = 0; item < batch->items; item++) most += batch->tag_counts[item] + 1;
    size_t hashed_bytes = (most + batch->rows) * sizeof(uint64_t) + batch->words_bytes + 8;
    uint64_t *hashes = scratch_alloc(hashed_bytes);
    uint32_t *ends = (uint32_t *)(hashes + most), *words = ends + batch->rows;
    char *text = memcpy(words + batch->rows, batch->words, batch->words_bytes);
    size_t count = hash_rows(batch, writer->arena->header->seed, text, hashes, ends, words);

    /* Probing never wraps around, so the last collision may need `count` slots past the end. */
    Tally tally = {.shift = __builtin_clzll(count + count / 2 + 1)};
    size_t slot_count = ((size_t)1 << (64 - tally.shift)) + count;
    size_t tally_bytes = count * (sizeof(Distinct) + sizeof(Occurrence)) + slot_count * sizeof(uint32_t);
    tally.terms = scratch_alloc(tally_bytes);
    tally.occurrences = (Occurrence *)(tally.terms + count);
    tally.slots = (uint32_t *)(tally.occurrences + count);
    for (uint32_t row = 0, i = 0; row < batch->rows; row++) {
        for (uint32_t start = tally.occurrence_count; i < ends[row]; i++) note(&tally, hashes[i], start);
        ends[row] = tally.occurrence_count;
    }
    sort_terms(&tally, slot_count - count + tally.term_count);
    Run *run = write_run(writer, &tally, batch->rows, rows, ends, words);
    for (uint32_t item = 0, first = 0; item < batch->items; first += batch->chunk_counts[item++])
        run_documents(run)[first].continues = false;
    scratch_free(tally.terms, tally_bytes);
    scratch_free(hashes, hashed_bytes);
    return offset_of(writer->arena, run);
}
