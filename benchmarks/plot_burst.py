"""Draws each second's search latency as SVG: python benchmarks/plot_burst.py RESULT > burst.svg

RESULT is the file that `efface bench --output` wrote.
"""

import math
import sys
from pathlib import Path

import msgspec

from efface.bench.results import Result

LEFT, RIGHT, TOP, BOTTOM = 50, 600, 30, 200


def main(path: str) -> None:
    result = msgspec.json.decode(Path(path).read_bytes(), type=Result)
    if not (run := result.run):
        sys.exit(f"{path} holds no run stage")
    start = run.marks.burst.at_s
    seconds = [at_s for at_s in sorted(run.seconds) if run.marks.calm.at_s <= at_s < run.marks.last.at_s]
    curves = {p: [run.seconds[at_s].latency.quantile_ms(p / 100) or 0 for at_s in seconds] for p in (50, 99)}
    step_ms = 5 * math.ceil(max(curves[99]) / 25)

    def x(at_s: float) -> int:
        return round(LEFT + (RIGHT - LEFT) * (at_s - seconds[0]) / (seconds[-1] - seconds[0]))

    def y(ms: float) -> int:
        return round(BOTTOM - (BOTTOM - TOP) * ms / (5 * step_ms))

    end = x(start + result.settings["burst_s"])
    print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 640 245" font-family="sans-serif" font-size="12">')
    print('<rect width="640" height="245" fill="white"/>')
    print(f'<path d="M{x(start)} {TOP}H{end}V{BOTTOM}H{x(start)}" fill="#eee"/>')
    print(f'<text x="{LEFT}" y="18">Search latency, ms. Erasures arrive in the shaded span.</text>')
    for ms in range(0, 6 * step_ms, step_ms):
        print(f'<path d="M{LEFT} {y(ms)}H{RIGHT}" stroke="#ccc"/>')
        print(f'<text x="{LEFT - 6}" y="{y(ms) + 4}" text-anchor="end">{ms}</text>')
    for at_s in seconds:
        if (at_s - start) % 20 == 0:
            print(f'<text x="{x(at_s)}" y="216" text-anchor="middle">{at_s - start}</text>')
    for (p, curve), colour in zip(curves.items(), ("#0072b2", "#d55e00"), strict=True):
        points = " ".join(f"{x(at_s)},{y(ms)}" for at_s, ms in zip(seconds, curve, strict=True))
        print(f'<polyline points="{points}" fill="none" stroke="{colour}"/>')
        print(f'<text x="{RIGHT + 6}" y="{y(curve[-1]) + 4}" fill="{colour}">p{p}</text>')
    print('<text x="325" y="236" text-anchor="middle">Seconds from the first erasure</text></svg>')


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
