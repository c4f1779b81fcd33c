from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AppendAt(_message.Message):
    __slots__ = ["record", "time_ms"]
    RECORD_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    record: bytes
    time_ms: int
    def __init__(self, record: _Optional[bytes] = ..., time_ms: _Optional[int] = ...) -> None: ...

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

class BatchIfRequest(_message.Message):
    __slots__ = ["conditions", "mutations", "partition", "request_id"]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[Condition]
    mutations: _containers.RepeatedCompositeFieldContainer[Mutation]
    partition: bytes
    request_id: bytes
    def __init__(self, partition: _Optional[bytes] = ..., request_id: _Optional[bytes] = ..., conditions: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., mutations: _Optional[_Iterable[_Union[Mutation, _Mapping]]] = ...) -> None: ...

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
    __slots__ = ["append", "batch", "batch_if", "delete", "get", "increment", "list_logs", "list_partitions", "put", "read", "read_log", "reverse_scan", "scan", "set_max_age", "tag", "trim"]
    APPEND_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    BATCH_IF_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    INCREMENT_FIELD_NUMBER: _ClassVar[int]
    LIST_LOGS_FIELD_NUMBER: _ClassVar[int]
    LIST_PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    READ_LOG_FIELD_NUMBER: _ClassVar[int]
    REVERSE_SCAN_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    SET_MAX_AGE_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    TRIM_FIELD_NUMBER: _ClassVar[int]
    append: AppendRequest
    batch: BatchRequest
    batch_if: BatchIfRequest
    delete: DeleteRequest
    get: GetRequest
    increment: IncrementRequest
    list_logs: ListLogsRequest
    list_partitions: ListPartitionsRequest
    put: PutRequest
    read: ReadRequest
    read_log: ReadLogRequest
    reverse_scan: ScanRequest
    scan: ScanRequest
    set_max_age: SetMaxAgeRequest
    tag: int
    trim: TrimRequest
    def __init__(self, tag: _Optional[int] = ..., get: _Optional[_Union[GetRequest, _Mapping]] = ..., scan: _Optional[_Union[ScanRequest, _Mapping]] = ..., put: _Optional[_Union[PutRequest, _Mapping]] = ..., delete: _Optional[_Union[DeleteRequest, _Mapping]] = ..., increment: _Optional[_Union[IncrementRequest, _Mapping]] = ..., append: _Optional[_Union[AppendRequest, _Mapping]] = ..., read: _Optional[_Union[ReadRequest, _Mapping]] = ..., trim: _Optional[_Union[TrimRequest, _Mapping]] = ..., set_max_age: _Optional[_Union[SetMaxAgeRequest, _Mapping]] = ..., batch: _Optional[_Union[BatchRequest, _Mapping]] = ..., reverse_scan: _Optional[_Union[ScanRequest, _Mapping]] = ..., read_log: _Optional[_Union[ReadLogRequest, _Mapping]] = ..., list_logs: _Optional[_Union[ListLogsRequest, _Mapping]] = ..., list_partitions: _Optional[_Union[ListPartitionsRequest, _Mapping]] = ..., batch_if: _Optional[_Union[BatchIfRequest, _Mapping]] = ...) -> None: ...

class Condition(_message.Message):
    __slots__ = ["below", "exists", "log_ends_at", "name", "version"]
    BELOW_FIELD_NUMBER: _ClassVar[int]
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    LOG_ENDS_AT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    below: int
    exists: bool
    log_ends_at: int
    name: bytes
    version: int
    def __init__(self, name: _Optional[bytes] = ..., version: _Optional[int] = ..., exists: bool = ..., log_ends_at: _Optional[int] = ..., below: _Optional[int] = ...) -> None: ...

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
    __slots__ = ["absent_node", "emptied_node", "guard", "leader", "limit", "message", "name", "outcome", "reason", "resume_from", "step", "unconfirmed_node", "usable_date_ms", "version"]
    class Limit(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Outcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ABSENT_NODE_FIELD_NUMBER: _ClassVar[int]
    COUNTER_OVERFLOW: Error.Reason
    DEADLINE_PASSED: Error.Reason
    DENIED: Error.Reason
    DISK_FULL: Error.Reason
    EMPTIED_NODE_FIELD_NUMBER: _ClassVar[int]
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
    LIMIT_QUOTA: Error.Limit
    LIMIT_REQUESTS: Error.Limit
    LIMIT_SHARD: Error.Limit
    LIMIT_STORAGE: Error.Limit
    LIMIT_UNKNOWN: Error.Limit
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    NOT_APPLIED: Error.Outcome
    NOT_A_COUNTER: Error.Reason
    NOT_LEADER: Error.Reason
    NO_QUORUM: Error.Reason
    NO_SUCH_RECORD: Error.Reason
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_UNKNOWN: Error.Outcome
    OVERLOADED: Error.Reason
    REASON_FIELD_NUMBER: _ClassVar[int]
    RENAMED: Error.Reason
    RESUME_FROM_FIELD_NUMBER: _ClassVar[int]
    STEP_FIELD_NUMBER: _ClassVar[int]
    TIME_OUT_OF_ORDER: Error.Reason
    UNAUTHENTICATED: Error.Reason
    UNCONFIRMED_NODE_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_NAME: Error.Reason
    UNSPECIFIED: Error.Reason
    USABLE_DATE_MS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    absent_node: int
    emptied_node: int
    guard: int
    leader: int
    limit: Error.Limit
    message: str
    name: str
    outcome: Error.Outcome
    reason: Error.Reason
    resume_from: int
    step: int
    unconfirmed_node: int
    usable_date_ms: int
    version: int
    def __init__(self, outcome: _Optional[_Union[Error.Outcome, str]] = ..., reason: _Optional[_Union[Error.Reason, str]] = ..., message: _Optional[str] = ..., leader: _Optional[int] = ..., guard: _Optional[int] = ..., version: _Optional[int] = ..., step: _Optional[int] = ..., limit: _Optional[_Union[Error.Limit, str]] = ..., unconfirmed_node: _Optional[int] = ..., absent_node: _Optional[int] = ..., emptied_node: _Optional[int] = ..., usable_date_ms: _Optional[int] = ..., resume_from: _Optional[int] = ..., name: _Optional[str] = ...) -> None: ...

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

class ListLogsRequest(_message.Message):
    __slots__ = ["cursor", "limit", "partition"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    limit: int
    partition: bytes
    def __init__(self, partition: _Optional[bytes] = ..., cursor: _Optional[bytes] = ..., limit: _Optional[int] = ...) -> None: ...

class ListPartitionsRequest(_message.Message):
    __slots__ = ["any_of", "cursor", "limit", "prefix"]
    ANY_OF_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    any_of: _containers.RepeatedCompositeFieldContainer[Prefix]
    cursor: bytes
    limit: int
    prefix: bytes
    def __init__(self, prefix: _Optional[bytes] = ..., cursor: _Optional[bytes] = ..., any_of: _Optional[_Iterable[_Union[Prefix, _Mapping]]] = ..., limit: _Optional[int] = ...) -> None: ...

class ListReply(_message.Message):
    __slots__ = ["names", "next"]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    names: _containers.RepeatedScalarFieldContainer[bytes]
    next: bytes
    def __init__(self, names: _Optional[_Iterable[bytes]] = ..., next: _Optional[bytes] = ...) -> None: ...

class Mutation(_message.Message):
    __slots__ = ["append", "append_at", "delete", "drop_keys", "drop_log", "drop_partition", "erase", "increment", "max_age_ms", "name", "put", "put_with_ttl", "replace", "restore", "trim_before"]
    APPEND_AT_FIELD_NUMBER: _ClassVar[int]
    APPEND_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    DROP_KEYS_FIELD_NUMBER: _ClassVar[int]
    DROP_LOG_FIELD_NUMBER: _ClassVar[int]
    DROP_PARTITION_FIELD_NUMBER: _ClassVar[int]
    ERASE_FIELD_NUMBER: _ClassVar[int]
    INCREMENT_FIELD_NUMBER: _ClassVar[int]
    MAX_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    PUT_WITH_TTL_FIELD_NUMBER: _ClassVar[int]
    REPLACE_FIELD_NUMBER: _ClassVar[int]
    RESTORE_FIELD_NUMBER: _ClassVar[int]
    TRIM_BEFORE_FIELD_NUMBER: _ClassVar[int]
    append: bytes
    append_at: AppendAt
    delete: bool
    drop_keys: bool
    drop_log: bool
    drop_partition: bool
    erase: int
    increment: int
    max_age_ms: int
    name: bytes
    put: bytes
    put_with_ttl: PutWithTtl
    replace: Replace
    restore: Restoring
    trim_before: int
    def __init__(self, name: _Optional[bytes] = ..., put: _Optional[bytes] = ..., delete: bool = ..., increment: _Optional[int] = ..., append: _Optional[bytes] = ..., trim_before: _Optional[int] = ..., max_age_ms: _Optional[int] = ..., erase: _Optional[int] = ..., replace: _Optional[_Union[Replace, _Mapping]] = ..., drop_log: bool = ..., drop_keys: bool = ..., drop_partition: bool = ..., put_with_ttl: _Optional[_Union[PutWithTtl, _Mapping]] = ..., append_at: _Optional[_Union[AppendAt, _Mapping]] = ..., restore: _Optional[_Union[Restoring, _Mapping]] = ...) -> None: ...

class NodeAddress(_message.Message):
    __slots__ = ["addr", "id", "rack"]
    ADDR_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    RACK_FIELD_NUMBER: _ClassVar[int]
    addr: str
    id: int
    rack: str
    def __init__(self, id: _Optional[int] = ..., addr: _Optional[str] = ..., rack: _Optional[str] = ...) -> None: ...

class Prefix(_message.Message):
    __slots__ = ["prefix"]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    prefix: bytes
    def __init__(self, prefix: _Optional[bytes] = ...) -> None: ...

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

class PutWithTtl(_message.Message):
    __slots__ = ["ttl_ms", "value"]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    ttl_ms: int
    value: bytes
    def __init__(self, value: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ...) -> None: ...

class ReadLogRequest(_message.Message):
    __slots__ = ["before", "edits", "limit", "log", "partition", "since_ms"]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    EDITS_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LOG_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    SINCE_MS_FIELD_NUMBER: _ClassVar[int]
    before: int
    edits: bool
    limit: int
    log: bytes
    partition: bytes
    since_ms: int
    def __init__(self, partition: _Optional[bytes] = ..., log: _Optional[bytes] = ..., before: _Optional[int] = ..., since_ms: _Optional[int] = ..., limit: _Optional[int] = ..., edits: bool = ..., **kwargs) -> None: ...

class ReadManyReply(_message.Message):
    __slots__ = ["replies"]
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    replies: _containers.RepeatedCompositeFieldContainer[Reply]
    def __init__(self, replies: _Optional[_Iterable[_Union[Reply, _Mapping]]] = ...) -> None: ...

class ReadManyRequest(_message.Message):
    __slots__ = ["calls"]
    CALLS_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[Call]
    def __init__(self, calls: _Optional[_Iterable[_Union[Call, _Mapping]]] = ...) -> None: ...

class ReadReply(_message.Message):
    __slots__ = ["end", "more", "records", "trimmed_before"]
    END_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    TRIMMED_BEFORE_FIELD_NUMBER: _ClassVar[int]
    end: int
    more: bool
    records: _containers.RepeatedCompositeFieldContainer[Record]
    trimmed_before: int
    def __init__(self, records: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., trimmed_before: _Optional[int] = ..., more: bool = ..., end: _Optional[int] = ...) -> None: ...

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
    __slots__ = ["kind", "position", "target", "time_ms", "value"]
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    DATA: Record.Kind
    ERASED: Record.Kind
    ERASURE: Record.Kind
    KIND_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    REPLACEMENT: Record.Kind
    TARGET_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    kind: Record.Kind
    position: int
    target: int
    time_ms: int
    value: bytes
    def __init__(self, position: _Optional[int] = ..., value: _Optional[bytes] = ..., time_ms: _Optional[int] = ..., kind: _Optional[_Union[Record.Kind, str]] = ..., target: _Optional[int] = ...) -> None: ...

class Replace(_message.Message):
    __slots__ = ["position", "record"]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    RECORD_FIELD_NUMBER: _ClassVar[int]
    position: int
    record: bytes
    def __init__(self, position: _Optional[int] = ..., record: _Optional[bytes] = ...) -> None: ...

class Reply(_message.Message):
    __slots__ = ["error", "get", "list", "read", "scan", "tag", "write"]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    LIST_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    WRITE_FIELD_NUMBER: _ClassVar[int]
    error: Error
    get: GetReply
    list: ListReply
    read: ReadReply
    scan: ScanReply
    tag: int
    write: WriteReply
    def __init__(self, tag: _Optional[int] = ..., write: _Optional[_Union[WriteReply, _Mapping]] = ..., get: _Optional[_Union[GetReply, _Mapping]] = ..., scan: _Optional[_Union[ScanReply, _Mapping]] = ..., read: _Optional[_Union[ReadReply, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., list: _Optional[_Union[ListReply, _Mapping]] = ...) -> None: ...

class Restoring(_message.Message):
    __slots__ = ["begin", "pass_counter", "record"]
    class Begin(_message.Message):
        __slots__ = ["max_age_ms", "past_shards", "trimmed_before"]
        MAX_AGE_MS_FIELD_NUMBER: _ClassVar[int]
        PAST_SHARDS_FIELD_NUMBER: _ClassVar[int]
        TRIMMED_BEFORE_FIELD_NUMBER: _ClassVar[int]
        max_age_ms: int
        past_shards: bytes
        trimmed_before: int
        def __init__(self, trimmed_before: _Optional[int] = ..., max_age_ms: _Optional[int] = ..., past_shards: _Optional[bytes] = ...) -> None: ...
    class PassCounter(_message.Message):
        __slots__ = ["counter", "random"]
        COUNTER_FIELD_NUMBER: _ClassVar[int]
        RANDOM_FIELD_NUMBER: _ClassVar[int]
        counter: int
        random: int
        def __init__(self, counter: _Optional[int] = ..., random: _Optional[int] = ...) -> None: ...
    BEGIN_FIELD_NUMBER: _ClassVar[int]
    PASS_COUNTER_FIELD_NUMBER: _ClassVar[int]
    RECORD_FIELD_NUMBER: _ClassVar[int]
    begin: Restoring.Begin
    pass_counter: Restoring.PassCounter
    record: Record
    def __init__(self, pass_counter: _Optional[_Union[Restoring.PassCounter, _Mapping]] = ..., begin: _Optional[_Union[Restoring.Begin, _Mapping]] = ..., record: _Optional[_Union[Record, _Mapping]] = ...) -> None: ...

class RoutesReply(_message.Message):
    __slots__ = ["changed", "cluster_id", "delta", "epoch", "equal_shards", "first_tokens", "name", "nodes", "replicas", "shard_count", "version"]
    CHANGED_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    EQUAL_SHARDS_FIELD_NUMBER: _ClassVar[int]
    FIRST_TOKENS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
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
    name: str
    nodes: _containers.RepeatedCompositeFieldContainer[NodeAddress]
    replicas: _containers.RepeatedScalarFieldContainer[int]
    shard_count: int
    version: int
    def __init__(self, cluster_id: _Optional[int] = ..., version: _Optional[int] = ..., shard_count: _Optional[int] = ..., nodes: _Optional[_Iterable[_Union[NodeAddress, _Mapping]]] = ..., delta: bool = ..., changed: _Optional[_Iterable[int]] = ..., replicas: _Optional[_Iterable[int]] = ..., equal_shards: _Optional[int] = ..., first_tokens: _Optional[_Iterable[int]] = ..., epoch: _Optional[int] = ..., name: _Optional[str] = ...) -> None: ...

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
    __slots__ = ["epoch", "gather_micros", "replies", "routes_version"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    GATHER_MICROS_FIELD_NUMBER: _ClassVar[int]
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    ROUTES_VERSION_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    gather_micros: int
    replies: _containers.RepeatedCompositeFieldContainer[Reply]
    routes_version: int
    def __init__(self, replies: _Optional[_Iterable[_Union[Reply, _Mapping]]] = ..., routes_version: _Optional[int] = ..., epoch: _Optional[int] = ..., gather_micros: _Optional[int] = ...) -> None: ...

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

class WriteManyReply(_message.Message):
    __slots__ = ["replies"]
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    replies: _containers.RepeatedCompositeFieldContainer[Reply]
    def __init__(self, replies: _Optional[_Iterable[_Union[Reply, _Mapping]]] = ...) -> None: ...

class WriteManyRequest(_message.Message):
    __slots__ = ["calls"]
    CALLS_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[Call]
    def __init__(self, calls: _Optional[_Iterable[_Union[Call, _Mapping]]] = ...) -> None: ...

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
