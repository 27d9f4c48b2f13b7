"""Draws history-buckets.svg from the JSON report of a night: python3 history-buckets.py < night.json"""

import json
import sys
from typing import Any

report: dict[str, Any] = json.load(sys.stdin)
config, copies = report["config"], report["copies"]
dusk: float = min(c["created_s"] for c in copies)
dawn: float = max(c["done_s"] for c in copies)
table_bytes: int = report["final_export"]["bytes"]
REPLICAS, SECONDS, TABLES = 3, 120, 1.2


def point(seconds: float, tables: float) -> tuple[float, float]:
    return round(60 + 640 * seconds / SECONDS, 1), round(330 - 290 * tables / TABLES, 1)


def line(points: list[tuple[float, float]], colour: str, width: float = 2, dash: str = "none") -> None:
    path = " ".join("%s,%s" % point(*p) for p in points)
    print(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="{width}" stroke-dasharray="{dash}"/>')


def text(seconds: float, tables: float, words: str, colour: str = "#444", anchor: str = "middle") -> None:
    x, y = point(seconds, tables)
    print(f'<text x="{x}" y="{y}" fill="{colour}" text-anchor="{anchor}">{words}</text>')


print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 720 380" font-family="sans-serif" font-size="13">')
print('<rect width="720" height="380" fill="white"/>')
for step in range(7):
    line([(0, step / 5), (SECONDS, step / 5)], "#ddd", 1)
    text(-1.5, step / 5 - 0.017, f"{step / 5:.1f}", anchor="end")
    text(step * 20, -0.075, str(step * 20))
text(0, 1.27, "Old versions held, as a share of the table (one copy, as NDJSON)", anchor="start")
text(SECONDS / 2, -0.16, "seconds since the first export")

# One horizon keeps every version that was replaced since the oldest live export began.
horizon = (dawn - dusk) * config["load"]["row_writes_per_s"] / config["ledger"]["rows"]
line([(0, 0), (dawn - dusk, horizon), (dawn - dusk, 0)], "#b3401b", dash="6 4")
text(80, 0.87, f"one cleanup horizon, computed: {horizon:.2f}", "#b3401b", "end")

held = [(s["at_s"] - dusk, s["history_bytes"] / REPLICAS / table_bytes) for s in report["samples"] if s["at_s"] >= dusk]
line(held, "#1558a8")
text(48, 0.35, f"Tidemark, measured: {max(share for _, share in held):.2f}", "#1558a8", "start")
text(72, 0.23, "the slow partner alone", "#1558a8", "start")
print("</svg>")
