#!/usr/bin/env python3
"""Draws p99-against-load.svg from performance.csv, and growth.svg from growth.csv, all beside this file.

It needs only Python. A line joins the medians of the runs. A p99 of `inf` means that over 1% of the bookings were refused
or never finished, and is drawn in a band above the scale.
"""

import csv
import math
import statistics
from collections import defaultdict
from html import escape
from pathlib import Path

FOLDER = Path(__file__).parent
WIDTH, HEIGHT = 960, 480
LEFT, RIGHT, TOP, BOTTOM = 80, 670, 110, 420
BAND_TOP, BAND_BOTTOM = 48, 92
COLOURS = ["#d55e00", "#0072b2", "#009e73", "#cc79a7", "#000000", "#e69f00", "#56b4e9"]
P99_TICKS_MS = [1, 10, 100, 1000, 10000]
RATE_TICKS = [25, 100, 250, 1000, 2500, 10000, 25000, 100000]

# By what grows: the title of its column, and the figure and unit of each panel in it.
MEASURED = [("cpu_us", "CPU a transaction, µs"), ("wan_bytes", "WAN bytes a transaction"), ("p99_ms", "booking p99, ms")]
SIMULATED = [("wan_messages", "WAN messages a booking"), ("wan_bytes", "WAN bytes a booking"), MEASURED[2]]
GROWTH = {
    "records": ("Records, millions", MEASURED),
    "terminals": ("Terminals, thousands", MEASURED),
    "nodes": ("Nodes in a site", MEASURED),
    "ports": ("Ports", MEASURED),
    "simulated": ("Ports, simulated", SIMULATED),
}
PANEL_WIDTH, PANEL_HEIGHT = 220, 170


def main():
    draw_load()
    draw_growth()


def draw_load():
    systems = read(FOLDER / "performance.csv")
    rates = [rate for points in systems.values() for rate, _ in points]
    low, high = min(rates) / 1.3, max(rates) * 1.3
    x = log_scale(low, high, LEFT, RIGHT)
    y = log_scale(P99_TICKS_MS[0], P99_TICKS_MS[-1], BOTTOM, TOP)
    parts = list(frame(x, y, [rate for rate in RATE_TICKS if low <= rate <= high]))
    for index, (name, points) in enumerate(systems.items()):
        # Each system has its own lane in the band, so that none hides another.
        lane = BAND_TOP + (BAND_BOTTOM - BAND_TOP) * (index + 1) / (len(systems) + 1)
        places = [(x(rate), lane if math.isinf(p99) else y(p99)) for rate, p99 in points]
        parts += curve(name, places, COLOURS[index % len(COLOURS)], TOP + 24 * index)
    save("p99-against-load.svg", WIDTH, HEIGHT, parts)


def draw_growth():
    with open(FOLDER / "growth.csv", newline="") as file:
        runs = list(csv.DictReader(file))
    width, height = PANEL_WIDTH * len(GROWTH), PANEL_HEIGHT * len(MEASURED) + 40
    parts = [f'<rect width="{width}" height="{height}" fill="white"/>']
    for column, (grows, (title, panels)) in enumerate(GROWTH.items()):
        left = column * PANEL_WIDTH
        parts.append(f'<g font-weight="bold">{text(left + 10, 22, title, "start")}</g>')
        for row, (figure, unit) in enumerate(panels):
            values = defaultdict(list)
            for run in (run for run in runs if run["grows"] == grows):
                values[float(run["size"])].append(float(run[figure]))
            highest = max(float(run[figure]) for run in runs if run[figure])
            parts += panel(left, 36 + row * PANEL_HEIGHT, unit, values, highest, COLOURS[row])
    save("growth.svg", width, height, parts)


def panel(left, top, unit, values, highest, colour):
    """Each run is a dot. Panels of one figure share a scale, which starts at zero."""
    sizes, bottom = sorted(values), top + PANEL_HEIGHT - 36
    step = min(it for it in (m * 10**power for power in range(-1, 4) for m in (1, 2, 5)) if 5 * it >= highest)
    ticks = [step * count for count in range(math.ceil(highest / step) + 1)]
    x = log_scale(sizes[0], sizes[-1], left + 62, left + PANEL_WIDTH - 28)
    y = lambda value: bottom - (bottom - top - 26) * value / ticks[-1]
    yield text(left + 10, top + 10, unit, "start")
    for tick in ticks:
        yield line((left + 48, y(tick)), (left + PANEL_WIDTH - 14, y(tick)), "#dddddd", 1)
        yield text(left + 42, y(tick) + 4, f"{tick:g}", "end")
    medians = [(x(size), y(statistics.median(values[size]))) for size in sizes]
    for start, end in zip(medians, medians[1:]):
        yield line(start, end, colour, 2)
    for size in sizes:
        yield text(x(size), bottom + 17, f"{size:g}", "middle")
        for value in values[size]:
            yield f'<circle cx="{x(size):.1f}" cy="{y(value):.1f}" r="3" fill="{colour}" fill-opacity="0.6"/>'


def save(name, width, height, parts):
    head = f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" viewBox="0 0 {width} {height}"'
    head += ' font-family="sans-serif" font-size="13">'
    (FOLDER / name).write_text("\n".join([head, *parts, "</svg>", ""]))


def read(path):
    runs = defaultdict(lambda: defaultdict(list))
    with open(path, newline="") as file:
        for row in csv.DictReader(file):
            runs[row["system"]][float(row["rate"])].append(float(row["p99_ms"]))
    return {name: [(rate, statistics.median(p99s[rate])) for rate in sorted(p99s)] for name, p99s in runs.items()}


def frame(x, y, rates):
    yield f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>'
    yield f'<rect x="{LEFT}" y="{BAND_TOP}" width="{RIGHT - LEFT}" height="{BAND_BOTTOM - BAND_TOP}" fill="#f6e8e6"/>'
    yield text(LEFT, 28, "Booking p99 against load: 14 ports, 6 million records", "start")
    yield text(LEFT - 8, (BAND_TOP + BAND_BOTTOM) / 2 + 4, "refused", "end")
    yield text(RIGHT + 14, (BAND_TOP + BAND_BOTTOM) / 2 + 4, "over 1% refused or never finished", "start")
    for ms in P99_TICKS_MS:
        yield line((LEFT, y(ms)), (RIGHT, y(ms)), "#dddddd", 1)
        yield text(LEFT - 8, y(ms) + 4, f"{ms} ms" if ms < 1000 else f"{ms // 1000} s", "end")
    for rate in rates:
        yield line((x(rate), TOP), (x(rate), BOTTOM), "#dddddd", 1)
        yield text(x(rate), BOTTOM + 20, f"{rate:,}", "middle")
    yield text((LEFT + RIGHT) / 2, BOTTOM + 44, "transactions offered each second", "middle")


def curve(name, places, colour, legend_y):
    for start, end in zip(places, places[1:]):
        yield line(start, end, colour, 2)
    for x, y in [*places, (RIGHT + 18, legend_y)]:
        yield f'<circle cx="{x:.1f}" cy="{y:.1f}" r="4" fill="{colour}"/>'
    yield text(RIGHT + 30, legend_y + 4, name, "start")


def log_scale(low, high, start, end):
    return lambda value: start + (end - start) * math.log(value / low) / math.log(high / low)


def line(start, end, colour, width):
    ends = f'x1="{start[0]:.1f}" y1="{start[1]:.1f}" x2="{end[0]:.1f}" y2="{end[1]:.1f}"'
    return f'<line {ends} stroke="{colour}" stroke-width="{width}"/>'


def text(x, y, words, anchor):
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}">{escape(words)}</text>'


if __name__ == "__main__":
    main()
