"""Request ids."""

import os
import time
from uuid import UUID

RANDOM_BITS = 0xFFF << 64 | (1 << 62) - 1
VERSION_AND_VARIANT = 7 << 76 | 2 << 62


def new_id_bytes(date_ms: int = 0) -> bytes:
    date_ms = date_ms or time.time_ns() // 1_000_000
    random = int.from_bytes(os.urandom(10), "big") & RANDOM_BITS
    return (date_ms << 80 | VERSION_AND_VARIANT | random).to_bytes(16, "big")


def new_request_id() -> UUID:
    """A UUIDv7: the time in milliseconds, and random bits."""
    return UUID(bytes=new_id_bytes())
