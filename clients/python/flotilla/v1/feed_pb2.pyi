from flotilla.v1 import store_pb2 as _store_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Change(_message.Message):
    __slots__ = ["kind", "name", "partition", "scope", "time_ms", "token", "value", "version"]
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    KIND_DELETED: Change.Kind
    KIND_ERASED: Change.Kind
    KIND_FIELD_NUMBER: _ClassVar[int]
    KIND_KEYS_DROPPED: Change.Kind
    KIND_KEYS_KEPT: Change.Kind
    KIND_MISSED: Change.Kind
    KIND_PARTITION_DROPPED: Change.Kind
    KIND_PUT: Change.Kind
    KIND_RECORD: Change.Kind
    KIND_REPLACED: Change.Kind
    KIND_RESET: Change.Kind
    KIND_TRIMMED: Change.Kind
    KIND_UNSPECIFIED: Change.Kind
    NAME_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    SCOPE_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    kind: Change.Kind
    name: bytes
    partition: bytes
    scope: ChangeScope
    time_ms: int
    token: int
    value: bytes
    version: int
    def __init__(self, kind: _Optional[_Union[Change.Kind, str]] = ..., partition: _Optional[bytes] = ..., token: _Optional[int] = ..., name: _Optional[bytes] = ..., version: _Optional[int] = ..., value: _Optional[bytes] = ..., time_ms: _Optional[int] = ..., scope: _Optional[_Union[ChangeScope, _Mapping]] = ...) -> None: ...

class ChangeScope(_message.Message):
    __slots__ = ["end_key", "first_token", "last_token", "start_key", "versions"]
    END_KEY_FIELD_NUMBER: _ClassVar[int]
    FIRST_TOKEN_FIELD_NUMBER: _ClassVar[int]
    LAST_TOKEN_FIELD_NUMBER: _ClassVar[int]
    START_KEY_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    end_key: bytes
    first_token: int
    last_token: int
    start_key: bytes
    versions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, first_token: _Optional[int] = ..., last_token: _Optional[int] = ..., start_key: _Optional[bytes] = ..., end_key: _Optional[bytes] = ..., versions: _Optional[_Iterable[int]] = ...) -> None: ...

class ChangesReply(_message.Message):
    __slots__ = ["changes", "cursor", "epoch", "lacks_a_leader", "routes_version", "shards_behind"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    LACKS_A_LEADER_FIELD_NUMBER: _ClassVar[int]
    ROUTES_VERSION_FIELD_NUMBER: _ClassVar[int]
    SHARDS_BEHIND_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    cursor: FeedCursor
    epoch: int
    lacks_a_leader: bool
    routes_version: int
    shards_behind: int
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., cursor: _Optional[_Union[FeedCursor, _Mapping]] = ..., shards_behind: _Optional[int] = ..., routes_version: _Optional[int] = ..., epoch: _Optional[int] = ..., lacks_a_leader: bool = ...) -> None: ...

class ChangesRequest(_message.Message):
    __slots__ = ["awaits_expiry", "cursor", "prefix", "slice", "slices"]
    AWAITS_EXPIRY_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SLICES_FIELD_NUMBER: _ClassVar[int]
    SLICE_FIELD_NUMBER: _ClassVar[int]
    awaits_expiry: bool
    cursor: FeedCursor
    prefix: bytes
    slice: int
    slices: int
    def __init__(self, cursor: _Optional[_Union[FeedCursor, _Mapping]] = ..., prefix: _Optional[bytes] = ..., slice: _Optional[int] = ..., slices: _Optional[int] = ..., awaits_expiry: bool = ...) -> None: ...

class FeedCursor(_message.Message):
    __slots__ = ["cluster_id", "prefix", "shards"]
    class ShardsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: bytes
        def __init__(self, key: _Optional[int] = ..., value: _Optional[bytes] = ...) -> None: ...
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    cluster_id: int
    prefix: bytes
    shards: _containers.ScalarMap[int, bytes]
    def __init__(self, cluster_id: _Optional[int] = ..., prefix: _Optional[bytes] = ..., shards: _Optional[_Mapping[int, bytes]] = ...) -> None: ...

class GroupFeed(_message.Message):
    __slots__ = ["log", "page_bytes"]
    LOG_FIELD_NUMBER: _ClassVar[int]
    PAGE_BYTES_FIELD_NUMBER: _ClassVar[int]
    log: bytes
    page_bytes: int
    def __init__(self, log: _Optional[bytes] = ..., page_bytes: _Optional[int] = ...) -> None: ...

class LedChangesReply(_message.Message):
    __slots__ = ["changes", "drained", "ended", "epoch", "routes_version", "shards", "shards_live"]
    class EndedEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: _store_pb2.Error
        def __init__(self, key: _Optional[int] = ..., value: _Optional[_Union[_store_pb2.Error, _Mapping]] = ...) -> None: ...
    class ShardsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: bytes
        def __init__(self, key: _Optional[int] = ..., value: _Optional[bytes] = ...) -> None: ...
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    DRAINED_FIELD_NUMBER: _ClassVar[int]
    ENDED_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    ROUTES_VERSION_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    SHARDS_LIVE_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    drained: bool
    ended: _containers.MessageMap[int, _store_pb2.Error]
    epoch: int
    routes_version: int
    shards: _containers.ScalarMap[int, bytes]
    shards_live: int
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., shards: _Optional[_Mapping[int, bytes]] = ..., ended: _Optional[_Mapping[int, _store_pb2.Error]] = ..., shards_live: _Optional[int] = ..., routes_version: _Optional[int] = ..., epoch: _Optional[int] = ..., drained: bool = ...) -> None: ...

class LedChangesRequest(_message.Message):
    __slots__ = ["add", "awaits_expiry", "credits", "group"]
    ADD_FIELD_NUMBER: _ClassVar[int]
    AWAITS_EXPIRY_FIELD_NUMBER: _ClassVar[int]
    CREDITS_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    add: FeedCursor
    awaits_expiry: bool
    credits: int
    group: GroupFeed
    def __init__(self, add: _Optional[_Union[FeedCursor, _Mapping]] = ..., awaits_expiry: bool = ..., credits: _Optional[int] = ..., group: _Optional[_Union[GroupFeed, _Mapping]] = ...) -> None: ...
