"""A client for the Flotilla replicated log and key-value store.

Start with `AsyncClient`, or with `Client` if you do not use asyncio.
"""

from .async_client import AsyncClient
from .batch import ABSENT, Batch
from .changes import Change, ChangeBatch, Scope
from .client import Client, Member
from .groups import AsyncMember, Group, GroupMember
from .errors import Error, ForeignPosition, GuardFailed, OutcomeUnknown, Overloaded
from .ids import new_request_id
from .queries import Get, ReadLog, Scan
from .results import Absent, AbsentPrefix, CaughtUp, Effect, Item, Page, Record, Reset, Rewound, Trimmed

__all__ = [
    "ABSENT", "Absent", "AbsentPrefix", "AsyncClient", "AsyncMember", "Group", "GroupMember", "Member", "Batch", "CaughtUp", "Change", "ChangeBatch",
    "Client", "Effect", "Error", "ForeignPosition", "Get", "GuardFailed", "Item", "OutcomeUnknown",
    "Overloaded", "Page", "ReadLog", "Record", "Reset", "Rewound", "Scan", "Scope", "Trimmed",
    "new_request_id",
]
