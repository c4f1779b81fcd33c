from flotilla.v1 import store_pb2 as _store_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CaughtUp(_message.Message):
    __slots__ = ["shard", "through"]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    THROUGH_FIELD_NUMBER: _ClassVar[int]
    shard: int
    through: int
    def __init__(self, shard: _Optional[int] = ..., through: _Optional[int] = ...) -> None: ...

class Cursor(_message.Message):
    __slots__ = ["cluster_id", "epoch_start", "through"]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_START_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    THROUGH_FIELD_NUMBER: _ClassVar[int]
    cluster_id: int
    epoch_start: int
    through: int
    def __init__(self, through: _Optional[int] = ..., cluster_id: _Optional[int] = ..., epoch_start: _Optional[int] = ..., **kwargs) -> None: ...

class Event(_message.Message):
    __slots__ = ["absent", "absent_prefix", "also", "caught_up", "ended", "id", "item", "record", "reset", "trimmed_before"]
    ABSENT_FIELD_NUMBER: _ClassVar[int]
    ABSENT_PREFIX_FIELD_NUMBER: _ClassVar[int]
    ALSO_FIELD_NUMBER: _ClassVar[int]
    CAUGHT_UP_FIELD_NUMBER: _ClassVar[int]
    ENDED_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    ITEM_FIELD_NUMBER: _ClassVar[int]
    RECORD_FIELD_NUMBER: _ClassVar[int]
    RESET_FIELD_NUMBER: _ClassVar[int]
    TRIMMED_BEFORE_FIELD_NUMBER: _ClassVar[int]
    absent: bytes
    absent_prefix: bytes
    also: _containers.RepeatedScalarFieldContainer[int]
    caught_up: CaughtUp
    ended: _store_pb2.Error
    id: int
    item: _store_pb2.Item
    record: _store_pb2.Record
    reset: bool
    trimmed_before: int
    def __init__(self, id: _Optional[int] = ..., record: _Optional[_Union[_store_pb2.Record, _Mapping]] = ..., trimmed_before: _Optional[int] = ..., item: _Optional[_Union[_store_pb2.Item, _Mapping]] = ..., absent: _Optional[bytes] = ..., absent_prefix: _Optional[bytes] = ..., reset: bool = ..., caught_up: _Optional[_Union[CaughtUp, _Mapping]] = ..., ended: _Optional[_Union[_store_pb2.Error, _Mapping]] = ..., also: _Optional[_Iterable[int]] = ...) -> None: ...

class Progress(_message.Message):
    __slots__ = ["shard", "through"]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    THROUGH_FIELD_NUMBER: _ClassVar[int]
    shard: int
    through: int
    def __init__(self, shard: _Optional[int] = ..., through: _Optional[int] = ...) -> None: ...

class SubscribeReply(_message.Message):
    __slots__ = ["cluster_id", "epoch_start", "events", "progress"]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_START_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    cluster_id: int
    epoch_start: int
    events: _containers.RepeatedCompositeFieldContainer[Event]
    progress: _containers.RepeatedCompositeFieldContainer[Progress]
    def __init__(self, events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., progress: _Optional[_Iterable[_Union[Progress, _Mapping]]] = ..., cluster_id: _Optional[int] = ..., epoch_start: _Optional[int] = ...) -> None: ...

class SubscribeRequest(_message.Message):
    __slots__ = ["add", "cancel", "shares_events"]
    ADD_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    SHARES_EVENTS_FIELD_NUMBER: _ClassVar[int]
    add: _containers.RepeatedCompositeFieldContainer[Subscription]
    cancel: _containers.RepeatedScalarFieldContainer[int]
    shares_events: bool
    def __init__(self, add: _Optional[_Iterable[_Union[Subscription, _Mapping]]] = ..., cancel: _Optional[_Iterable[int]] = ..., shares_events: bool = ...) -> None: ...

class Subscription(_message.Message):
    __slots__ = ["after", "edits", "from_now", "id", "key", "log", "partition", "prefix"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    EDITS_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    FROM_NOW_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LOG_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    after: Cursor
    edits: bool
    from_now: bool
    id: int
    key: bytes
    log: bytes
    partition: bytes
    prefix: bytes
    def __init__(self, id: _Optional[int] = ..., partition: _Optional[bytes] = ..., log: _Optional[bytes] = ..., key: _Optional[bytes] = ..., prefix: _Optional[bytes] = ..., from_now: bool = ..., after: _Optional[_Union[Cursor, _Mapping]] = ..., edits: bool = ..., **kwargs) -> None: ...
