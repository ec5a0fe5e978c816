"""Plots the freight solver's routes while it runs. It declares no types: they all come from the stored layout.

python routes.py holdfast-local/program.toml [--out routes.png]
"""

import argparse
import sys
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
import numpy as np
from matplotlib.animation import FuncAnimation
from matplotlib.collections import LineCollection
from numpy.typing import NDArray

import holdfast

Records = NDArray[Any]


def read_junctions(section: holdfast.Section) -> Records:
    return np.asarray(section.root("freight").roads.points)


def read_trucks(section: holdfast.Section) -> Records:
    """One snapshot, so no shipment is on two routes or between them."""
    return np.asarray(section.root("freight").trucks)


def route_of(truck: np.void) -> NDArray[np.int32]:
    stops = np.hstack([truck["yard"], truck["visits"]["at"][: truck["visit_count"]], truck["yard"]])
    return np.column_stack([stops["x"], stops["y"]])


def summary(trucks: Records) -> str:
    stops = trucks["visit_count"]
    return f"{stops.sum()} shipments on {np.count_nonzero(stops)} routes of length {trucks['length'].sum()}"


def plot(space: holdfast.Space, out: Path | None) -> None:
    junctions = space.run_read_only(read_junctions)
    figure, axes = plt.subplots(figsize=(8, 10), layout="constrained")
    axes.set_aspect("equal")
    axes.set_axis_off()
    axes.plot(junctions["x"], junctions["y"], ",", color="lightgray", zorder=0)
    lines = LineCollection([], linewidths=0.8)
    axes.add_collection(lines)

    def draw(_frame: object = None) -> list[LineCollection]:
        trucks = space.run_read_only(read_trucks)
        busy = np.flatnonzero(trucks["visit_count"])
        lines.set_segments([route_of(truck) for truck in trucks[busy]])
        lines.set_color([f"C{number % 10}" for number in busy])
        axes.set_title(summary(trucks))
        return [lines]

    draw()
    if out is not None:
        figure.savefig(out, dpi=150)
        print(axes.get_title())
    elif figure.canvas.required_interactive_framework is None:
        sys.exit("routes.py: matplotlib can open no window here; pass --out routes.png")
    else:
        _animation = FuncAnimation(figure, draw, interval=1000, cache_frame_data=False)
        plt.show()


def main() -> None:
    parser = argparse.ArgumentParser(description="Plots the freight solver's routes while it runs.")
    parser.add_argument("cluster", type=Path, help="the cluster file")
    parser.add_argument("--out", type=Path, help="save one picture here, instead of opening a window")
    arguments = parser.parse_args()
    try:
        with holdfast.attach(arguments.cluster) as space:
            if "freight" not in space.run_read_only(holdfast.Section.roots):
                sys.exit("routes.py: this space holds no roads yet; run `freight load`")
            plot(space, arguments.out)
    except (holdfast.Error, OSError) as error:
        sys.exit(f"routes.py: {error}")


if __name__ == "__main__":
    main()
