/* AES-GCM (NIST SP 800-38D) of many short messages, but for AES itself: the caller's library encrypts all their counter
   blocks in one call. A box is a nonce of 12 bytes, the ciphertext and a tag of 16. No branch or address depends on a
   secret. journal/columns-at-a-start.md has the gain. */
#include "kernel.h"

/* A block of zeros, and then each box's counter blocks, of which the first is for its tag. */
void count_blocks(const uint8_t *data, const Box *boxes, uint32_t count, uint8_t *blocks) {
    memset(blocks, 0, 16);
    FOR(i, count) FOR(block, 1 + (boxes[i].size + 15) / 16) {
        uint32_t counter = __builtin_bswap32(block + 1);
        memcpy(blocks += 16, data + boxes[i].at, 12), memcpy(blocks + 12, &counter, 4);
    }
}

#ifdef __PCLMUL__
INLINE __m128i loaded(const void *from) { return _mm_loadu_si128(from); }
INLINE __m128i reversed(__m128i block) {
    return _mm_shuffle_epi8(block, _mm_set_epi64x(0x0001020304050607, 0x08090A0B0C0D0E0F));
}

/* GHASH is done as POLYVAL of reversed blocks (RFC 8452, appendix A). */
INLINE __m128i dot(__m128i a, __m128i b) {
    __m128i middle = _mm_clmulepi64_si128(a, b, 0x01) ^ _mm_clmulepi64_si128(a, b, 0x10);
    __m128i low = _mm_clmulepi64_si128(a, b, 0x00) ^ _mm_slli_si128(middle, 8);
    FOR(i, 2) low = _mm_shuffle_epi32(low, 0x4E) ^ _mm_clmulepi64_si128(low, _mm_set_epi64x(0, 0xC2ull << 56), 0x00);
    return low ^ _mm_clmulepi64_si128(a, b, 0x11) ^ _mm_srli_si128(middle, 8);
}

/* `stream` is the encrypted counter blocks. It seals `plain` into the boxes, which have their nonces; or it opens them
   into `plain`, and empties each that is bad. It wipes the stream. */
int crypt_boxes(uint8_t *data, Box *boxes, uint32_t count, uint8_t *stream, uint8_t *plain, int is_sealing) {
    unsigned __int128 h = (unsigned __int128)reversed(loaded(stream));
    __m128i key = (__m128i)(h << 1 ^ (-(h >> 127) & ((unsigned __int128)0xC2 << 120 | 1)));
    uint8_t *next = stream + 16;
    for (Box *box = boxes; box < boxes + count; box++) {
        uint8_t *sealed = data + box->at + 12, *open = plain + box->plain_at, *mask = next;
        uint8_t *from = is_sealing ? open : sealed, *to = is_sealing ? sealed : open;
        __m128i sum = _mm_setzero_si128(), in, out;
        size_t at = 0, size = box->size;
        for (next += 16; at + 16 <= size; at += 16, next += 16) {
            _mm_storeu_si128((__m128i *)(to + at), out = (in = loaded(from + at)) ^ loaded(next));
            sum = dot(sum ^ reversed(is_sealing ? out : in), key);
        }
        if (at < size) {
            uint8_t last[16] = {0};
            FOR(i, size - at) to[at + i] = from[at + i] ^ next[i];
            sum = dot(sum ^ reversed(loaded(memcpy(last, sealed + at, size - at))), key), next += 16;
        }
        __m128i tag = reversed(dot(sum ^ _mm_set_epi64x(0, 8 * size), key)) ^ loaded(mask);
        if (is_sealing) _mm_storeu_si128((__m128i *)(sealed + size), tag);
        else if (tag ^= loaded(sealed + size), !_mm_testz_si128(tag, tag)) memset(open, 0, size), box->size = 0;
    }
    return memset(stream, 0, next - stream), true;
}
#else
/* False: without a multiplication that has no carries, a call of the library for each box is quicker. */
int crypt_boxes(uint8_t *data, Box *boxes, uint32_t count, uint8_t *stream, uint8_t *plain, int is_sealing) {
    return false;
}
#endif
