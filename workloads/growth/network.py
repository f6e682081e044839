#!/usr/bin/env python3
"""Prints a freight cluster file for any number of ports, each with the same load and four partners.

Ports come in regions of about seven, scattered around real shipping centres. A port's bookings call at three other ports
of its region and at one overseas, all drawn at random, so trade is seldom mutual and nearly every port is on one web of
cycles. Four ports of each region share a pool of containers. Round trips grow with distance, from 20 to 150 ms.
"""

import argparse
import math
import random

REGION_SIZE, POOL_SIZE, PARTNERS = 7, 4, 4
# Latitude and longitude. A network with more regions than these has several around each.
CENTRES = [
    (31, 122), (52, 4), (34, -118), (1, 104), (25, 55), (-24, -46), (41, -74),
    (22, 114), (39, 0), (7, 80), (-30, 31), (35, 129), (9, -80), (-34, 151),
]  # fmt: skip
SCATTER_DEGREES = 8


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ports", type=int)
    parser.add_argument("--nodes", type=int, default=3, help="in each port")
    parser.add_argument("--overseas", type=int, default=1, choices=range(PARTNERS + 1), help="of a port's partners")
    parser.add_argument("--hosts", type=lambda text: text.split(","), help="gives addresses, a region to each in turn")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.ports < 2 * REGION_SIZE:
        parser.error(f"two regions need {2 * REGION_SIZE} ports")

    dice, count = random.Random(arguments.seed), arguments.ports // REGION_SIZE
    regions = [[f"R{region}P{port}" for port in range(region, arguments.ports, count)] for region in range(count)]
    places = {port: scatter(dice, CENTRES[at % len(CENTRES)]) for at, region in enumerate(regions) for port in region}
    holders = draw_holders(dice, regions, arguments.overseas)
    ports = list(places)

    section("sites", addresses(regions, arguments) if arguments.hosts else dict.fromkeys(ports, arguments.nodes))
    links = lambda port, others: ", ".join(f"{to} = {round_trip(places[port], places[to])}" for to in others)
    section("links", {port: f"{{ {links(port, ports[at + 1:])} }}" for at, port in enumerate(ports[:-1])})
    section("groups", {f"POOL{at}": region[:POOL_SIZE] for at, region in enumerate(regions)})
    section("copies.berth_plans", holders)
    section("copies.sailings", holders)
    nearest = lambda owner: min(holders[owner], key=lambda holder: round_trip(places[owner], places[holder]))
    section("copies.bookings", {owner: [nearest(owner)] for owner in holders})


def scatter(dice, centre):
    return [math.radians(degrees + dice.uniform(-SCATTER_DEGREES, SCATTER_DEGREES)) for degrees in centre]


def draw_holders(dice, regions, overseas):
    """By owner: the ports whose bookings call there."""
    holders = {}
    for region in regions:
        abroad = [port for other in regions if other is not region for port in other]
        for port in region:
            neighbours = [other for other in region if other != port]
            for partner in dice.sample(neighbours, PARTNERS - overseas) + dice.sample(abroad, overseas):
                holders.setdefault(partner, []).append(port)
    return holders


def addresses(regions, arguments):
    listed, last_port = {}, dict.fromkeys(arguments.hosts, 5000)
    for at, region in enumerate(regions):
        host = arguments.hosts[at % len(arguments.hosts)]
        for port in region:
            listed[port] = [f"{host}:{last_port[host] + node + 1}" for node in range(arguments.nodes)]
            last_port[host] += arguments.nodes
    return listed


def round_trip(one, other):
    cosine = math.sin(one[0]) * math.sin(other[0]) + math.cos(one[0]) * math.cos(other[0]) * math.cos(one[1] - other[1])
    return round(20 + 130 * math.acos(max(-1, min(1, cosine))) / math.pi)


def section(name, values):
    print(f"[{name}]", *(f"{key} = {value}".replace("'", '"') for key, value in values.items()), "", sep="\n")


if __name__ == "__main__":
    main()
