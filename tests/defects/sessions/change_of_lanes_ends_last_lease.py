#!/usr/bin/python3
"""A block's third try loses if one of its tables changes lane before its COMMIT (P21)."""

from common import verdict_of_seed

verdict_of_seed("a block keeps losing", "--seed", "950002140")
