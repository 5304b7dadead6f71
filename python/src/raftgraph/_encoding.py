"""Converts plain Python values to protobuf messages, by their descriptors."""

import keyword
from collections.abc import Callable, Iterable, Mapping
from functools import cache
from numbers import Integral, Rational, Real
from typing import Any

from google.protobuf import message_factory
from google.protobuf.descriptor import FieldDescriptor

from raftgraph import _schema
from raftgraph._errors import RaftGraphError

Encoder = Callable[[Any], Any]

# Below protobuf's limit of 100, which also counts the messages that enclose a batched request.
_MAX_DEPTH = 96
_INTEGER_RANGES = {
    FieldDescriptor.CPPTYPE_INT32: range(-(2**31), 2**31),
    FieldDescriptor.CPPTYPE_INT64: range(-(2**63), 2**63),
    FieldDescriptor.CPPTYPE_UINT32: range(2**32),
    FieldDescriptor.CPPTYPE_UINT64: range(2**64),
}


class _InvalidValueError(Exception):
    """`path` grows while the encoders of the enclosing values unwind."""

    path = ""


def encode_message(descriptor: Any, fields: Mapping[str, Any]) -> Any:
    """Raises INVALID_ARGUMENT with the path of a value that does not fit the schema."""
    try:
        encoded_fields = _encode_fields(descriptor, fields)
        _check_depth(encoded_fields, _MAX_DEPTH)
        return message_factory.GetMessageClass(descriptor)(**encoded_fields)
    except _InvalidValueError as error:
        path = error.path[1:] or "the request"
        raise RaftGraphError("INVALID_ARGUMENT", f"{path} {error}") from None
    except RecursionError:
        raise RaftGraphError("INVALID_ARGUMENT", "the request is nested too deeply") from None


def _check_depth(fields: dict[str, Any], remaining_depth: int) -> None:
    if remaining_depth == 0:
        raise _InvalidValueError(f"is nested deeper than {_MAX_DEPTH} levels")
    for value in fields.values():
        if type(value) is dict:
            _check_depth(value, remaining_depth - 1)
        elif type(value) is list and value and type(value[0]) is dict:
            for element in value:
                _check_depth(element, remaining_depth - 1)


def _create_type_error(expected: str, value: Any) -> _InvalidValueError:
    return _InvalidValueError(f"must be {expected}, but has the type {type(value).__name__}")


def _encode_fields(descriptor: Any, fields: Any) -> dict[str, Any]:
    if not isinstance(fields, dict | Mapping):
        raise _create_type_error("a dict", fields)
    encoders = _get_field_encoders(descriptor)
    result = {}
    for key, value in fields.items():
        try:
            if key not in encoders:
                names = ", ".join(field.name for field in descriptor.fields)
                raise _InvalidValueError(f"is not a field of {descriptor.name}, which has {names}")
            name, encode = encoders[key]
            if name in result:
                raise _InvalidValueError("is set twice")
            if value is not None:
                result[name] = encode(value)
        except _InvalidValueError as error:
            error.path = f".{key}{error.path}"
            raise
    # Protobuf would keep only the last field of a oneof.
    for alternatives in _list_oneofs(descriptor):
        if len(set_names := [name for name in result if name in alternatives]) > 1:
            raise _InvalidValueError(f"must have only one of {', '.join(set_names)}")
    return result


@cache
def _list_oneofs(descriptor: Any) -> list[set[str]]:
    oneofs = [{field.name for field in oneof.fields} for oneof in descriptor.oneofs]
    return [names for names in oneofs if len(names) > 1]


@cache
def _get_field_encoders(descriptor: Any) -> dict[str, tuple[str, Encoder]]:
    encoders = {field.name: (field.name, _create_encoder(field)) for field in descriptor.fields}
    return encoders | {f"{key}_": item for key, item in encoders.items() if keyword.iskeyword(key)}


def _create_encoder(field: Any) -> Encoder:
    if _schema.is_properties(field):
        return _encode_properties
    if _schema.is_map(field):
        encode_key, encode_value = map(_create_encoder, field.message_type.fields)
        if value_type := field.message_type.fields_by_name["value"].message_type:
            # Protobuf accepts a dict for any message but the value of a map.
            value_class = message_factory.GetMessageClass(value_type)
            return lambda items: {
                key: value_class(**fields)
                for key, fields in _encode_items(items, encode_key, encode_value)
            }
        return lambda items: dict(_encode_items(items, encode_key, encode_value))
    encode = _create_element_encoder(field)
    return (lambda values: _encode_list(values, encode)) if _schema.is_repeated(field) else encode


def _create_element_encoder(field: Any) -> Encoder:
    if message := field.message_type:
        if wrapped_field := _schema.find_wrapped_field(message):
            encode = _create_encoder(wrapped_field)
            return lambda values: {wrapped_field.name: encode(values)}
        encoders: dict[str, Encoder] = {"Value": _encode_value, "VertexId": _encode_vertex_id}
        return encoders.get(message.name, lambda fields: _encode_fields(message, fields))
    if field.enum_type:
        names = [value.name for value in field.enum_type.values]
        return lambda name: _encode_enum(name, names)
    if valid_range := _INTEGER_RANGES.get(field.cpp_type):
        return lambda value: _encode_integer(value, valid_range)
    if field.type == field.TYPE_STRING:
        return _encode_string
    expected_type = {field.TYPE_BOOL: bool, field.TYPE_BYTES: bytes}.get(field.type, Real)
    return lambda value: _check_type(value, expected_type)


def _check_type(value: Any, expected_type: type) -> Any:
    if not isinstance(value, expected_type):
        raise _create_type_error(expected_type.__name__, value)
    return value


def _encode_string(value: Any) -> str:
    if not isinstance(value, str):
        raise _create_type_error("a str", value)
    if not value.isascii():
        try:
            value.encode()
        except UnicodeEncodeError:
            raise _InvalidValueError("must not contain a surrogate code point") from None
    return value


def _encode_enum(name: Any, names: list[str]) -> Any:
    if name not in names:
        raise _InvalidValueError(f"must be one of {', '.join(names)}, but is {name!r}")
    return name


def _encode_integer(value: Any, valid_range: range) -> int:
    if isinstance(value, bool) or not isinstance(value, int | Integral):
        raise _create_type_error("an int", value)
    if int(value) not in valid_range:
        raise _InvalidValueError(f"must be from {valid_range.start} to {valid_range.stop - 1}")
    return int(value)


def _encode_list(values: Any, encode: Encoder) -> list[Any]:
    if not isinstance(values, list) and (
        isinstance(values, str | bytes | bytearray | Mapping) or not isinstance(values, Iterable)
    ):
        raise _create_type_error("a list", values)
    result: list[Any] = []
    try:
        for value in values:
            result.append(encode(value))
    except _InvalidValueError as error:
        error.path = f"[{len(result)}]{error.path}"
        raise
    return result


def _encode_items(items: Any, encode_key: Encoder, encode_value: Encoder) -> list[tuple[Any, Any]]:
    if not isinstance(items, dict | Mapping):
        raise _create_type_error("a dict", items)
    result = []
    for key, value in items.items():
        try:
            result.append((encode_key(key), encode_value(value)))
        except _InvalidValueError as error:
            error.path = f".{key}{error.path}"
            raise
    return result


def _encode_properties(properties: Any) -> list[dict[str, Any]]:
    items = _encode_items(
        properties, _encode_string, lambda value: {} if value is None else _encode_value(value)
    )
    return [{"name": name, **value} for name, value in items]


def _encode_value(value: Any) -> dict[str, Any]:
    if isinstance(value, str):
        return {"string_value": _encode_string(value)}
    if isinstance(value, bool):
        return {"boolean_value": value}
    if isinstance(value, int | Integral):
        valid_range = _INTEGER_RANGES[FieldDescriptor.CPPTYPE_INT64]
        return {"integer_value": _encode_integer(value, valid_range)}
    # A Fraction or a Decimal would be rounded.
    if isinstance(value, float | Real) and not isinstance(value, Rational):
        return {"double_value": float(value)}
    if isinstance(value, list | tuple):
        return {"list_value": {"values": _encode_list(value, _encode_value)}}
    raise _create_type_error("a str, int, float, bool or list", value)


def _encode_vertex_id(vertex: Any) -> dict[str, str]:
    match vertex:
        case (str(label), str(key)) | {"label": str(label), "key": str(key)}:
            return {"label": _encode_string(label), "key": _encode_string(key)}
    raise _InvalidValueError("must be a (label, key) tuple of two str, or a dict with these keys")
