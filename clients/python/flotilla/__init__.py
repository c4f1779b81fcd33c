"""A client for the Flotilla replicated log and key-value store. Start with `Client`."""

from .batch import ABSENT, Batch
from .client import Client, Effect, Item, Page, Record, Trimmed
from .connection import new_request_id
from .errors import Error, GuardFailed, OutcomeUnknown, Overloaded

__all__ = [
    "ABSENT", "Batch", "Client", "Effect", "Error", "GuardFailed", "Item", "OutcomeUnknown",
    "Overloaded", "Page", "Record", "Trimmed", "new_request_id",
]
