/* Works out which of a part's rows a search may return, as a bitmap that the scans test. */
#include "reader.h"

/* Sets, or clears, the bits of the rows that carry a tag. */
static void mark_tagged(Reader *reader, const View *view, const char *tag, uint64_t *bits, bool set) {
    uint64_t hash = tag_hash(tag, reader->arena->header->seed);
    for (uint32_t index = 0; index < view->run_count; index++) {
        OpenRun run = open_run(reader, LOAD(view->runs[index]));
        Postings postings = find_postings(&run, hash);
        for (const uint32_t *posting = postings.from; posting < postings.to; posting++) {
            uint32_t first = LOAD(*posting) >> POSTING_SHIFT;
            for (uint32_t i = first; i < run.head.documents && (i == first || run.documents[i].continues); i++) {
                uint32_t row = LOAD(run.documents[i].row);
                if (row >= view->capacity) break;
                bits[row / 64] = set ? bits[row / 64] | 1ull << row % 64 : bits[row / 64] & ~(1ull << row % 64);
            }
        }
    }
}

/* The filter's tags are the required ones, which only records carry, and then the labels of the artifacts wanted. */
void apply_filter(Reader *reader, View *view, const Filter *filter) {
    if (filter->flags & SEARCH_ALL_KINDS && !filter->required) return;
    size_t words = view->capacity / 64, bytes = words * sizeof(uint64_t);
    uint64_t *allowed = reserve(reader, MASK, bytes), *tagged = reserve(reader, SECOND_MASK, bytes);
    memset(allowed, filter->flags & SEARCH_RECORDS ? 0xFF : 0, bytes);
    for (size_t i = 0; i < filter->required; i++) {
        mark_tagged(reader, view, filter->tags + i * DIGEST_BYTES, memset(tagged, 0, bytes), true);
        for (size_t word = 0; word < words; word++) allowed[word] &= tagged[word];
    }
    if (!filter->required) {
        mark_tagged(reader, view, ARTIFACT_TAG, allowed, false);
        for (size_t i = 0; i < filter->labels; i++)
            mark_tagged(reader, view, filter->tags + i * DIGEST_BYTES, allowed, true);
    }
    view->allowed = allowed, view->allowed_count = 0;
    for (size_t word = 0; word < words; word++)
        view->allowed_count += __builtin_popcountll(allowed[word] &= view->live[word]);
}
