"""The protobuf schema. Descriptors, unlike generated classes, load in every protobuf version."""

from pathlib import Path
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

PACKAGE = "raftgraph.v1"

_POOL: Any = descriptor_pool.DescriptorPool()
_POOL.AddSerializedFile(descriptor_pb2.DESCRIPTOR.serialized_pb)
_FILE_SET = descriptor_pb2.FileDescriptorSet.FromString(
    Path(__file__).with_name("_schema.binpb").read_bytes()
)

FILES: list[Any] = [_POOL.AddSerializedFile(file.SerializeToString()) for file in _FILE_SET.file]
METHODS: dict[str, Any] = {
    f"{service.name}/{method.name}": method
    for file in FILES
    for service in file.services_by_name.values()
    for method in service.methods
}


def get_message_class(name: str) -> Any:
    return message_factory.GetMessageClass(_POOL.FindMessageTypeByName(f"{PACKAGE}.{name}"))


def create_shallow_class(name: str) -> Any:
    """Returns a class that parses the message `name`, but leaves its message fields encoded."""
    definition = descriptor_pb2.DescriptorProto()
    get_message_class(name).DESCRIPTOR.CopyToProto(definition)
    for field in definition.field:
        if field.type == field.TYPE_MESSAGE:
            field.type = field.TYPE_BYTES
            field.ClearField("type_name")
    file = descriptor_pb2.FileDescriptorProto(name=name, syntax="proto3", message_type=[definition])
    return message_factory.GetMessages([file])[name]


def get_enum_name(message: Any, field_name: str) -> str:
    """Returns the name of an enum field's value, or its number if only a newer server knows it."""
    number = getattr(message, field_name)
    value = message.DESCRIPTOR.fields_by_name[field_name].enum_type.values_by_number.get(number)
    return str(value.name if value else number)


def is_streaming(method: Any) -> bool:
    definition = descriptor_pb2.MethodDescriptorProto()
    method.CopyToProto(definition)
    return definition.server_streaming


def is_repeated(field: Any) -> bool:
    # Protobuf 6 replaced `label` with `is_repeated`.
    if hasattr(field, "is_repeated"):
        return bool(field.is_repeated)
    return bool(field.label == field.LABEL_REPEATED)


def is_map(field: Any) -> bool:
    return bool(field.message_type and field.message_type.GetOptions().map_entry)


def is_properties(field: Any) -> bool:
    return bool(field.message_type and field.message_type.name == "Property" and is_repeated(field))


def find_wrapped_field(message: Any) -> Any:
    """Returns the only field of a message that merely gives presence to a list, or None."""
    is_wrapper = len(message.fields) == 1 and message.name.endswith(("List", "Map"))
    return message.fields[0] if is_wrapper else None
