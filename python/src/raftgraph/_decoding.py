"""Converts protobuf messages to plain Python values, in the shape of the HTTP API's JSON."""

from collections.abc import Callable
from functools import cache
from typing import Any

from raftgraph import _schema
from raftgraph._errors import RaftGraphError

Decoder = Callable[[Any], Any]


def decode_message(message: Any) -> Any:
    """Returns a dict of every field, except for unset ones that have presence."""
    result = {}
    for name, has_presence, decode in _get_field_decoders(message.DESCRIPTOR):
        if not has_presence or message.HasField(name):
            value = getattr(message, name)
            result[name] = decode(value) if decode else value
    return result


def decode_error(detail: Any) -> RaftGraphError:
    fields = decode_message(detail)
    return RaftGraphError(fields.pop("code"), fields.pop("message"), fields)


@cache
def _get_field_decoders(descriptor: Any) -> list[tuple[str, bool, Decoder | None]]:
    return [(field.name, field.has_presence, _create_decoder(field)) for field in descriptor.fields]


def _create_decoder(field: Any) -> Decoder | None:
    """Returns None if the field's value is already a plain value."""
    if _schema.is_properties(field):
        return lambda properties: {item.name: _decode_value(item) for item in properties}
    if _schema.is_map(field):
        if decode_value := _create_decoder(field.message_type.fields_by_name["value"]):
            return lambda items: {key: decode_value(value) for key, value in items.items()}
        return dict
    decode = _create_element_decoder(field)
    if not _schema.is_repeated(field):
        return decode
    return (lambda values: list(map(decode, values))) if decode else list


def _create_element_decoder(field: Any) -> Decoder | None:
    if field.enum_type:
        names = {value.number: value.name for value in field.enum_type.values}
        return lambda number: names.get(number) or str(number)
    if not field.message_type:
        return None
    wrapped_field = _schema.find_wrapped_field(field.message_type)
    if wrapped_field and (decode := _create_decoder(wrapped_field)):
        name = wrapped_field.name
        return lambda wrapper: decode(getattr(wrapper, name))
    return _decode_value if field.message_type.name == "Value" else decode_message


def _decode_value(value: Any) -> Any:
    kind = value.WhichOneof("kind")
    if kind == "list_value":
        return list(map(_decode_value, value.list_value.values))
    return getattr(value, kind) if kind else None
