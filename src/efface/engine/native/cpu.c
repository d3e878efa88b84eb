/* Which build of the kernel this processor can run: 0 portable, 1 AVX2, 2 AVX-512 with VNNI. */
#include "layout.h"

#if defined(__x86_64__)
#include <cpuid.h>

static bool has_all(uint32_t value, uint32_t wanted) { return (value & wanted) == wanted; }

int ix_cpu_level(void) {
    uint32_t a, b, c, d, saved_state;
    if (!__get_cpuid(1, &a, &b, &c, &d) || !has_all(c, bit_OSXSAVE | bit_AVX | bit_FMA | bit_POPCNT)) return 0;
    __asm__("xgetbv" : "=a"(saved_state), "=d"(d) : "c"(0));
    if (!__get_cpuid_count(7, 0, &a, &b, &c, &d)) return 0;
    if (!has_all(saved_state, 0x06) || !has_all(b, bit_AVX2 | bit_BMI | bit_BMI2)) return 0;
    bool wide = has_all(b, bit_AVX512F | bit_AVX512BW | bit_AVX512DQ | bit_AVX512VL) && has_all(c, bit_AVX512VNNI);
    return wide && has_all(saved_state, 0xE6) ? 2 : 1;
}
#else
int ix_cpu_level(void) { return 0; }
#endif
