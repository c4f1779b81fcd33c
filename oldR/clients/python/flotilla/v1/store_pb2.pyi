from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AppendRequest(_message.Message):
    __slots__ = ["log", "partition", "record", "request_id"]
    LOG_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    RECORD_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    log: bytes
    partition: bytes
    record: bytes
    request_id: bytes
    def __init__(self, partition: _Optional[bytes] = ..., request_id: _Optional[bytes] = ..., log: _Optional[bytes] = ..., record: _Optional[bytes] = ...) -> None: ...

class BatchRequest(_message.Message):
    __slots__ = ["guards", "mutations", "partition", "request_id"]
    GUARDS_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    guards: _containers.RepeatedCompositeFieldContainer[Guard]
    mutations: _containers.RepeatedCompositeFieldContainer[Mutation]
    partition: bytes
    request_id: bytes
    def __init__(self, partition: _Optional[bytes] = ..., request_id: _Optional[bytes] = ..., guards: _Optional[_Iterable[_Union[Guard, _Mapping]]] = ..., mutations: _Optional[_Iterable[_Union[Mutation, _Mapping]]] = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ["append", "batch", "delete", "get", "increment", "put", "read", "scan", "set_max_age", "tag", "trim"]
    APPEND_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    INCREMENT_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    SET_MAX_AGE_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    TRIM_FIELD_NUMBER: _ClassVar[int]
    append: AppendRequest
    batch: BatchRequest
    delete: DeleteRequest
    get: GetRequest
    increment: IncrementRequest
    put: PutRequest
    read: ReadRequest
    scan: ScanRequest
    set_max_age: SetMaxAgeRequest
    tag: int
    trim: TrimRequest
    def __init__(self, tag: _Optional[int] = ..., get: _Optional[_Union[GetRequest, _Mapping]] = ..., scan: _Optional[_Union[ScanRequest, _Mapping]] = ..., put: _Optional[_Union[PutRequest, _Mapping]] = ..., delete: _Optional[_Union[DeleteRequest, _Mapping]] = ..., increment: _Optional[_Union[IncrementRequest, _Mapping]] = ..., append: _Optional[_Union[AppendRequest, _Mapping]] = ..., read: _Optional[_Union[ReadRequest, _Mapping]] = ..., trim: _Optional[_Union[TrimRequest, _Mapping]] = ..., set_max_age: _Optional[_Union[SetMaxAgeRequest, _Mapping]] = ..., batch: _Optional[_Union[BatchRequest, _Mapping]] = ...) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ["if_version", "key", "partition", "request_id"]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    if_version: int
    key: bytes
    partition: bytes
    request_id: bytes
    def __init__(self, partition: _Optional[bytes] = ..., request_id: _Optional[bytes] = ..., key: _Optional[bytes] = ..., if_version: _Optional[int] = ...) -> None: ...

class Effect(_message.Message):
    __slots__ = ["counter", "version"]
    COUNTER_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    counter: int
    version: int
    def __init__(self, version: _Optional[int] = ..., counter: _Optional[int] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ["guard", "leader", "limit", "message", "outcome", "reason", "version"]
    class Limit(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Outcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    COUNTER_OVERFLOW: Error.Reason
    DEADLINE_PASSED: Error.Reason
    DENIED: Error.Reason
    DISK_FULL: Error.Reason
    EXPIRED_REQUEST_ID: Error.Reason
    FUTURE_REQUEST_ID: Error.Reason
    GUARD_FAILED: Error.Reason
    GUARD_FIELD_NUMBER: _ClassVar[int]
    INTERRUPTED: Error.Reason
    INVALID: Error.Reason
    LEADER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_BUFFERS: Error.Limit
    LIMIT_CLIENT: Error.Limit
    LIMIT_COLD_READS: Error.Limit
    LIMIT_CONNECTIONS: Error.Limit
    LIMIT_COPYSET: Error.Limit
    LIMIT_DIRECTORY: Error.Limit
    LIMIT_EXPORTS: Error.Limit
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LIMIT_LARGE_READS: Error.Limit
    LIMIT_REQUESTS: Error.Limit
    LIMIT_SHARD: Error.Limit
    LIMIT_STORAGE: Error.Limit
    LIMIT_UNKNOWN: Error.Limit
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NOT_APPLIED: Error.Outcome
    NOT_A_COUNTER: Error.Reason
    NOT_LEADER: Error.Reason
    NO_QUORUM: Error.Reason
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_UNKNOWN: Error.Outcome
    OVERLOADED: Error.Reason
    REASON_FIELD_NUMBER: _ClassVar[int]
    UNAUTHENTICATED: Error.Reason
    UNSPECIFIED: Error.Reason
    VERSION_FIELD_NUMBER: _ClassVar[int]
    guard: int
    leader: int
    limit: Error.Limit
    message: str
    outcome: Error.Outcome
    reason: Error.Reason
    version: int
    def __init__(self, outcome: _Optional[_Union[Error.Outcome, str]] = ..., reason: _Optional[_Union[Error.Reason, str]] = ..., message: _Optional[str] = ..., leader: _Optional[int] = ..., guard: _Optional[int] = ..., version: _Optional[int] = ..., limit: _Optional[_Union[Error.Limit, str]] = ...) -> None: ...

class FollowReply(_message.Message):
    __slots__ = ["records", "trimmed_before"]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    TRIMMED_BEFORE_FIELD_NUMBER: _ClassVar[int]
    records: _containers.RepeatedCompositeFieldContainer[Record]
    trimmed_before: int
    def __init__(self, records: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., trimmed_before: _Optional[int] = ...) -> None: ...

class FollowRequest(_message.Message):
    __slots__ = ["log", "partition"]
    FROM_FIELD_NUMBER: _ClassVar[int]
    LOG_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    log: bytes
    partition: bytes
    def __init__(self, partition: _Optional[bytes] = ..., log: _Optional[bytes] = ..., **kwargs) -> None: ...

class GetReply(_message.Message):
    __slots__ = ["found", "value", "version"]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    found: bool
    value: bytes
    version: int
    def __init__(self, found: bool = ..., value: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ["key", "partition"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    partition: bytes
    def __init__(self, partition: _Optional[bytes] = ..., key: _Optional[bytes] = ...) -> None: ...

class Guard(_message.Message):
    __slots__ = ["key", "version"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    version: int
    def __init__(self, key: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class IncrementRequest(_message.Message):
    __slots__ = ["delta", "key", "partition", "request_id"]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    delta: int
    key: bytes
    partition: bytes
    request_id: bytes
    def __init__(self, partition: _Optional[bytes] = ..., request_id: _Optional[bytes] = ..., key: _Optional[bytes] = ..., delta: _Optional[int] = ...) -> None: ...

class Item(_message.Message):
    __slots__ = ["key", "value", "version"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    version: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class Mutation(_message.Message):
    __slots__ = ["append", "delete", "increment", "max_age_ms", "name", "put", "trim_before"]
    APPEND_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    INCREMENT_FIELD_NUMBER: _ClassVar[int]
    MAX_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    TRIM_BEFORE_FIELD_NUMBER: _ClassVar[int]
    append: bytes
    delete: bool
    increment: int
    max_age_ms: int
    name: bytes
    put: bytes
    trim_before: int
    def __init__(self, name: _Optional[bytes] = ..., put: _Optional[bytes] = ..., delete: bool = ..., increment: _Optional[int] = ..., append: _Optional[bytes] = ..., trim_before: _Optional[int] = ..., max_age_ms: _Optional[int] = ...) -> None: ...

class NodeAddress(_message.Message):
    __slots__ = ["addr", "id", "rack"]
    ADDR_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    RACK_FIELD_NUMBER: _ClassVar[int]
    addr: str
    id: int
    rack: str
    def __init__(self, id: _Optional[int] = ..., addr: _Optional[str] = ..., rack: _Optional[str] = ...) -> None: ...

class PutRequest(_message.Message):
    __slots__ = ["if_version", "key", "partition", "request_id", "value"]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    if_version: int
    key: bytes
    partition: bytes
    request_id: bytes
    value: bytes
    def __init__(self, partition: _Optional[bytes] = ..., request_id: _Optional[bytes] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., if_version: _Optional[int] = ...) -> None: ...

class ReadReply(_message.Message):
    __slots__ = ["more", "records", "trimmed_before"]
    MORE_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    TRIMMED_BEFORE_FIELD_NUMBER: _ClassVar[int]
    more: bool
    records: _containers.RepeatedCompositeFieldContainer[Record]
    trimmed_before: int
    def __init__(self, records: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., trimmed_before: _Optional[int] = ..., more: bool = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ["before", "limit", "log", "partition"]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LOG_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    before: int
    limit: int
    log: bytes
    partition: bytes
    def __init__(self, partition: _Optional[bytes] = ..., log: _Optional[bytes] = ..., before: _Optional[int] = ..., limit: _Optional[int] = ..., **kwargs) -> None: ...

class Record(_message.Message):
    __slots__ = ["position", "value"]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    position: int
    value: bytes
    def __init__(self, position: _Optional[int] = ..., value: _Optional[bytes] = ...) -> None: ...

class Reply(_message.Message):
    __slots__ = ["error", "get", "read", "scan", "tag", "write"]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    WRITE_FIELD_NUMBER: _ClassVar[int]
    error: Error
    get: GetReply
    read: ReadReply
    scan: ScanReply
    tag: int
    write: WriteReply
    def __init__(self, tag: _Optional[int] = ..., write: _Optional[_Union[WriteReply, _Mapping]] = ..., get: _Optional[_Union[GetReply, _Mapping]] = ..., scan: _Optional[_Union[ScanReply, _Mapping]] = ..., read: _Optional[_Union[ReadReply, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...

class RoutesReply(_message.Message):
    __slots__ = ["changed", "cluster_id", "delta", "epoch", "equal_shards", "first_tokens", "nodes", "replicas", "shard_count", "version"]
    CHANGED_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    EQUAL_SHARDS_FIELD_NUMBER: _ClassVar[int]
    FIRST_TOKENS_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    changed: _containers.RepeatedScalarFieldContainer[int]
    cluster_id: int
    delta: bool
    epoch: int
    equal_shards: int
    first_tokens: _containers.RepeatedScalarFieldContainer[int]
    nodes: _containers.RepeatedCompositeFieldContainer[NodeAddress]
    replicas: _containers.RepeatedScalarFieldContainer[int]
    shard_count: int
    version: int
    def __init__(self, cluster_id: _Optional[int] = ..., version: _Optional[int] = ..., shard_count: _Optional[int] = ..., nodes: _Optional[_Iterable[_Union[NodeAddress, _Mapping]]] = ..., delta: bool = ..., changed: _Optional[_Iterable[int]] = ..., replicas: _Optional[_Iterable[int]] = ..., equal_shards: _Optional[int] = ..., first_tokens: _Optional[_Iterable[int]] = ..., epoch: _Optional[int] = ...) -> None: ...

class RoutesRequest(_message.Message):
    __slots__ = ["since_version"]
    SINCE_VERSION_FIELD_NUMBER: _ClassVar[int]
    since_version: int
    def __init__(self, since_version: _Optional[int] = ...) -> None: ...

class ScanReply(_message.Message):
    __slots__ = ["items", "next"]
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    items: _containers.RepeatedCompositeFieldContainer[Item]
    next: bytes
    def __init__(self, items: _Optional[_Iterable[_Union[Item, _Mapping]]] = ..., next: _Optional[bytes] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ["end", "limit", "partition", "prefix", "start"]
    END_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    end: bytes
    limit: int
    partition: bytes
    prefix: bytes
    start: bytes
    def __init__(self, partition: _Optional[bytes] = ..., prefix: _Optional[bytes] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., limit: _Optional[int] = ...) -> None: ...

class SetMaxAgeRequest(_message.Message):
    __slots__ = ["log", "max_age_ms", "partition", "request_id"]
    LOG_FIELD_NUMBER: _ClassVar[int]
    MAX_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    log: bytes
    max_age_ms: int
    partition: bytes
    request_id: bytes
    def __init__(self, partition: _Optional[bytes] = ..., request_id: _Optional[bytes] = ..., log: _Optional[bytes] = ..., max_age_ms: _Optional[int] = ...) -> None: ...

class StreamReply(_message.Message):
    __slots__ = ["epoch", "replies", "routes_version"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    ROUTES_VERSION_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    replies: _containers.RepeatedCompositeFieldContainer[Reply]
    routes_version: int
    def __init__(self, replies: _Optional[_Iterable[_Union[Reply, _Mapping]]] = ..., routes_version: _Optional[int] = ..., epoch: _Optional[int] = ...) -> None: ...

class StreamRequest(_message.Message):
    __slots__ = ["calls", "timeout_ms"]
    CALLS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[Call]
    timeout_ms: int
    def __init__(self, timeout_ms: _Optional[int] = ..., calls: _Optional[_Iterable[_Union[Call, _Mapping]]] = ...) -> None: ...

class TrimRequest(_message.Message):
    __slots__ = ["before", "log", "partition", "request_id"]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    LOG_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    before: int
    log: bytes
    partition: bytes
    request_id: bytes
    def __init__(self, partition: _Optional[bytes] = ..., request_id: _Optional[bytes] = ..., log: _Optional[bytes] = ..., before: _Optional[int] = ...) -> None: ...

class WriteReply(_message.Message):
    __slots__ = ["counter", "effects", "leader", "shard", "term", "version"]
    COUNTER_FIELD_NUMBER: _ClassVar[int]
    EFFECTS_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    counter: int
    effects: _containers.RepeatedCompositeFieldContainer[Effect]
    leader: int
    shard: int
    term: int
    version: int
    def __init__(self, version: _Optional[int] = ..., counter: _Optional[int] = ..., effects: _Optional[_Iterable[_Union[Effect, _Mapping]]] = ..., shard: _Optional[int] = ..., term: _Optional[int] = ..., leader: _Optional[int] = ...) -> None: ...
