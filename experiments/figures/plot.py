#!/usr/bin/python3
"""Draws the plots of docs/performance.md from the tables beside this file."""
import csv
import math
from pathlib import Path

HERE = Path(__file__).resolve().parent
IMAGES = HERE.parent.parent / "docs" / "images"
LEFT, RIGHT, TOP, BOTTOM = 60, 560, 40, 290
BLUE, GREY = "#1f5fa8", "#777777"


class Plot:
    """The vertical axis is logarithmic."""

    def __init__(self, title: str, x_name: str, x_ticks: range, y_ticks: list[float]) -> None:
        self.x_end, self.y_first, self.y_last = x_ticks[-1], y_ticks[0], y_ticks[-1]
        self.parts = ['<rect width="700" height="340" fill="white"/>']
        self.text(LEFT, 20, title)
        self.text((LEFT + RIGHT) / 2, BOTTOM + 40, x_name, "middle")
        for x in x_ticks:
            self.text(self.x(x), BOTTOM + 18, f"{x:,}", "middle")
        for y in y_ticks:
            self.line([(0, y), (self.x_end, y)], "#dddddd")
            self.text(LEFT - 8, self.y(y) + 4, f"{y:,g}", "end")

    def x(self, value: float) -> float:
        return LEFT + (RIGHT - LEFT) * value / self.x_end

    def y(self, value: float) -> float:
        share = math.log(value / self.y_first) / math.log(self.y_last / self.y_first)
        return BOTTOM - (BOTTOM - TOP) * share

    def text(self, x: float, y: float, words: str, anchor: str = "start",
             colour: str = "black") -> None:
        self.parts.append(f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" '
                          f'fill="{colour}">{words}</text>')

    def line(self, points: list[tuple[float, float]], colour: str) -> None:
        path = " ".join(f"{self.x(x):.1f},{self.y(y):.1f}" for x, y in points)
        self.parts.append(f'<polyline points="{path}" fill="none" stroke="{colour}" '
                          'stroke-width="1.5"/>')

    def dot(self, x: float, y: float, colour: str) -> None:
        self.parts.append(f'<circle cx="{self.x(x):.1f}" cy="{self.y(y):.1f}" r="3" '
                          f'fill="{colour}"/>')

    def save(self, name: str) -> None:
        (IMAGES / name).write_text("\n".join([
            '<svg xmlns="http://www.w3.org/2000/svg" width="700" height="340" '
            'font-family="sans-serif" font-size="13">', *self.parts, "</svg>\n"]))


def rows_of(name: str) -> list[dict[str, str]]:
    return list(csv.DictReader((HERE / name).read_text().splitlines()))


def plot_latency() -> None:
    plot = Plot("A durable write on one host, in ms", "Writes a second",
                range(0, 50_001, 10_000), [0.3, 1, 3, 10, 30])
    for server, colour in ("Tidemark", BLUE), ("nbdkit", GREY):
        rows = [row for row in rows_of("latency.csv") if row["server"] == server]
        for part in "p50", "p99":
            points = [(float(row["writes_per_second"]), float(row[f"{part}_ms"])) for row in rows]
            plot.line(points, colour)
            for point in points:
                plot.dot(*point, colour)
            x, y = points[-1]
            plot.text(plot.x(x) + 8, plot.y(y) + 8, f"{server}, {part}", colour=colour)
    plot.save("latency.svg")


def plot_lag() -> None:
    plot = Plot("The standby's greatest lag in each second, in ms", "Seconds",
                range(0, 111, 10), [30, 100, 300, 1000, 3000, 10000])
    for second, event in (20, "burst begins"), (50, "burst ends"), (90, "a host is lost"):
        plot.line([(second, 30), (second, 10000)], GREY)
        plot.text(plot.x(second) + 5, BOTTOM - 8, event, colour=GREY)
    plot.line([(float(row["second"]), float(row["greatest_lag_ms"]))
               for row in rows_of("lag.csv")], BLUE)
    plot.save("lag.svg")


plot_latency()
plot_lag()
