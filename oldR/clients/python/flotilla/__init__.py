"""A client for the Flotilla replicated log and key-value store.

Start with `AsyncClient`, or with `Client` if you do not use asyncio.
"""

from .async_client import AsyncClient
from .batch import ABSENT, Batch
from .client import Client
from .errors import Error, GuardFailed, OutcomeUnknown, Overloaded
from .ids import new_request_id
from .results import Effect, Item, Page, Record, Trimmed

__all__ = [
    "ABSENT", "AsyncClient", "Batch", "Client", "Effect", "Error", "GuardFailed", "Item",
    "OutcomeUnknown", "Overloaded", "Page", "Record", "Trimmed", "new_request_id",
]
