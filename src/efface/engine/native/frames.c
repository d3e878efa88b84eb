/* Turns opened index frames into columns. Their bytes may have come from the network. */
#include "kernel.h"

/* Reads a MessagePack number without a sign, or the length of some bytes. False if `*at` begins neither. */
INLINE bool take_number(const uint8_t *data, size_t *at, size_t end, bool is_length, uint64_t *number) {
    uint32_t type = data[(*at)++], order = type - (is_length ? 0xC4 : 0xCC);
    if (!is_length && type < 0x80) return *number = type, true;
    if (order > 3 - is_length || end - *at < 1u << order) return false;
    *number = 0;
    FOR(i, 1u << order) *number = *number << 8 | data[(*at)++];
    return true;
}

/* `data` has arrays in these ranges, each of `least` to `width` fields. A field is bytes if `of_bytes` has its bit, and
   is then given as their offset | their length << 32. The `fields` of an array that is not so are left zero. */
void split_arrays(const uint8_t *data, const uint32_t *starts, const uint32_t *sizes, uint32_t count, uint32_t least,
                  uint32_t width, uint32_t of_bytes, uint64_t *fields) {
    for (size_t i = 0; i < count; i++, fields += width) {
        size_t at = starts[i], end = at + sizes[i];
        uint32_t given = end > at ? data[at++] - 0x90 : 0, field = 0;
        for (; field < given && given <= width && at < end; field++) {
            bool is_length = of_bytes >> field & 1;
            if (!take_number(data, &at, end, is_length, fields + field) || (is_length && fields[field] > end - at)) break;
            if (is_length) fields[field] = fields[field] << 32 | at, at += fields[field] >> 32;
        }
        if (field < MAX(given, least) || at != end) memset(fields, 0, 8 * width);
    }
}

/* Lays the bytes of one such field end to end. */
void join_field(const uint8_t *data, const uint64_t *fields, uint32_t count, uint32_t width, uint8_t *joined) {
    FOR(i, count) joined = mempcpy(joined, data + (uint32_t)fields[i * width], fields[i * width] >> 32);
}
