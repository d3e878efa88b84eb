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

/* Counts the live items that carry a tag, and copies their keys unless `keys` is NULL. */
uint32_t ix_tagged(Writer *writer, Part *part, const char *tag, char *keys) {
    if (!part->rows || !part->runs) return 0;
    const Rows *rows = at(writer->arena, part->rows);
    const Runs *runs = at(writer->arena, part->runs);
    uint64_t hash = tag_hash(tag, writer->arena->header->seed);
    size_t count = 0;
    for (uint64_t index = 0; index < runs->count; index++) {
        const Run *run = at(writer->arena, runs->runs[index]);
        Postings postings = find_postings(&(OpenRun){*run, NULL, run_postings(run), run_terms(run)}, hash);
        for (const uint32_t *posting = postings.from; posting < postings.to; posting++) {
            uint32_t row = run_documents(run)[*posting >> POSTING_SHIFT].row;
            if (!bit(rows->live, row)) continue;
            if (keys) memcpy(keys + count * DIGEST_BYTES, row_of(writer->arena, rows, row)->key, DIGEST_BYTES);
            count++;
        }
    }
    return count;
}

/* The filter's tags are the required ones, which only records carry, and then the labels of the artifacts wanted.
   The required ones come in groups that each end with a tag of zeros, and a row needs one of every group. */
void apply_filter(Reader *reader, View *view, const Filter *filter) {
    if (filter->flags & SEARCH_ALL_KINDS && !filter->required) return;
    size_t words = view->capacity / 64, bytes = words * sizeof(uint64_t);
    uint64_t *allowed = reserve(reader, MASK, bytes), *tagged = reserve(reader, SECOND_MASK, bytes);
    memset(allowed, filter->flags & SEARCH_RECORDS ? 0xFF : 0, bytes);
    memset(tagged, 0, bytes);
    for (size_t i = 0; i < filter->required; i++) {
        const char *tag = filter->tags + i * DIGEST_BYTES, end_of_group[DIGEST_BYTES] = {0};
        if (memcmp(tag, end_of_group, DIGEST_BYTES)) mark_tagged(reader, view, tag, tagged, true);
        else
            for (size_t word = 0; word < words; word++) allowed[word] &= tagged[word], tagged[word] = 0;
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
