from flotilla.v1 import feed_pb2 as _feed_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ConsumeReply(_message.Message):
    __slots__ = ["batch", "changes", "confirmed", "epoch", "routes_version"]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CONFIRMED_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    ROUTES_VERSION_FIELD_NUMBER: _ClassVar[int]
    batch: int
    changes: _containers.RepeatedCompositeFieldContainer[_feed_pb2.Change]
    confirmed: bool
    epoch: int
    routes_version: int
    def __init__(self, changes: _Optional[_Iterable[_Union[_feed_pb2.Change, _Mapping]]] = ..., batch: _Optional[int] = ..., confirmed: bool = ..., routes_version: _Optional[int] = ..., epoch: _Optional[int] = ...) -> None: ...

class ConsumeRequest(_message.Message):
    __slots__ = ["acknowledge", "join", "renew"]
    ACKNOWLEDGE_FIELD_NUMBER: _ClassVar[int]
    JOIN_FIELD_NUMBER: _ClassVar[int]
    RENEW_FIELD_NUMBER: _ClassVar[int]
    acknowledge: int
    join: JoinGroup
    renew: int
    def __init__(self, join: _Optional[_Union[JoinGroup, _Mapping]] = ..., acknowledge: _Optional[int] = ..., renew: _Optional[int] = ...) -> None: ...

class DeleteGroupReply(_message.Message):
    __slots__ = ["existed"]
    EXISTED_FIELD_NUMBER: _ClassVar[int]
    existed: bool
    def __init__(self, existed: bool = ...) -> None: ...

class DeleteGroupRequest(_message.Message):
    __slots__ = ["change_id", "group"]
    CHANGE_ID_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    change_id: int
    group: str
    def __init__(self, group: _Optional[str] = ..., change_id: _Optional[int] = ...) -> None: ...

class Group(_message.Message):
    __slots__ = ["definition", "lag_ms", "members", "name"]
    DEFINITION_FIELD_NUMBER: _ClassVar[int]
    LAG_MS_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    definition: GroupDefinition
    lag_ms: int
    members: _containers.RepeatedCompositeFieldContainer[GroupMember]
    name: str
    def __init__(self, name: _Optional[str] = ..., definition: _Optional[_Union[GroupDefinition, _Mapping]] = ..., members: _Optional[_Iterable[_Union[GroupMember, _Mapping]]] = ..., lag_ms: _Optional[int] = ...) -> None: ...

class GroupDefinition(_message.Message):
    __slots__ = ["log", "prefix", "slices"]
    LOG_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SLICES_FIELD_NUMBER: _ClassVar[int]
    log: bytes
    prefix: bytes
    slices: int
    def __init__(self, prefix: _Optional[bytes] = ..., log: _Optional[bytes] = ..., slices: _Optional[int] = ...) -> None: ...

class GroupMember(_message.Message):
    __slots__ = ["busy", "name", "node", "slices"]
    BUSY_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    SLICES_FIELD_NUMBER: _ClassVar[int]
    busy: bool
    name: str
    node: int
    slices: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, name: _Optional[str] = ..., node: _Optional[int] = ..., slices: _Optional[_Iterable[int]] = ..., busy: bool = ...) -> None: ...

class JoinGroup(_message.Message):
    __slots__ = ["batch_bytes", "from_now", "group", "log", "member", "prefix"]
    BATCH_BYTES_FIELD_NUMBER: _ClassVar[int]
    FROM_NOW_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    LOG_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    batch_bytes: int
    from_now: bool
    group: str
    log: bytes
    member: str
    prefix: bytes
    def __init__(self, group: _Optional[str] = ..., prefix: _Optional[bytes] = ..., log: _Optional[bytes] = ..., from_now: bool = ..., batch_bytes: _Optional[int] = ..., member: _Optional[str] = ...) -> None: ...

class ListGroupsReply(_message.Message):
    __slots__ = ["groups"]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    groups: _containers.RepeatedCompositeFieldContainer[Group]
    def __init__(self, groups: _Optional[_Iterable[_Union[Group, _Mapping]]] = ...) -> None: ...

class ListGroupsRequest(_message.Message):
    __slots__ = ["group"]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    group: str
    def __init__(self, group: _Optional[str] = ...) -> None: ...

class ResetGroupReply(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class ResetGroupRequest(_message.Message):
    __slots__ = ["change_id", "from_now", "group"]
    CHANGE_ID_FIELD_NUMBER: _ClassVar[int]
    FROM_NOW_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    change_id: int
    from_now: bool
    group: str
    def __init__(self, group: _Optional[str] = ..., from_now: bool = ..., change_id: _Optional[int] = ...) -> None: ...
