"""Writes the schema, the message types and the client methods, from the .proto files."""

import keyword
import re
import runpy
import sys
from collections.abc import Iterable, Iterator
from importlib.resources import files
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from google.protobuf.descriptor import FieldDescriptor
from grpc_tools import protoc

DIRECTORY = Path(__file__).resolve().parent
PROTO_DIRECTORY = DIRECTORY.parent / "protocol/src/main/protobuf"
PACKAGE_DIRECTORY = DIRECTORY / "src/raftgraph"
HEADER = '"""Generated from the .proto files, which document every field. Do not edit."""\n'

METHOD_NAMES = {"Status": "get_status", "Subgraph": "get_subgraph"}
SCALAR_TYPES = {
    FieldDescriptor.TYPE_BOOL: "bool",
    FieldDescriptor.TYPE_BYTES: "bytes",
    FieldDescriptor.TYPE_DOUBLE: "float",
    FieldDescriptor.TYPE_FLOAT: "float",
    FieldDescriptor.TYPE_STRING: "str",
}

MESSAGES_PREFIX = """
from collections.abc import Mapping, Sequence
from typing import Any, Literal, NotRequired, TypedDict, Unpack

Scalar = str | int | float | bool
"""

MUTATION_TEMPLATE = """
def {name}(**fields: Unpack[{message}Input]) -> MutationInput:
    return {{"{name}": fields}}
"""

CLASS_TEMPLATE = """
class {name}(ABC):
    @abstractmethod
    {definition} _invoke(self, method_name: str, request: Mapping[str, Any]) -> Any: ...
"""

METHOD_TEMPLATE = '''
    {definition} {name}(self, **request: Unpack[messages.{request}Input]) -> messages.{response}:
        """Calls {rpc}."""
        response: messages.{response} = {invocation}("{rpc}", request)
        return response
'''


def compile_schema() -> Any:
    """Writes the descriptors, and returns the module that loads them."""
    sources = sorted(str(path) for path in PROTO_DIRECTORY.rglob("*.proto"))
    includes = [f"-I{PROTO_DIRECTORY}", f"-I{files('grpc_tools') / '_proto'}"]
    output = f"--descriptor_set_out={PACKAGE_DIRECTORY / '_schema.binpb'}"
    if protoc.main(["protoc", *includes, output, *sources]) != 0:
        sys.exit(f"protoc failed on {PROTO_DIRECTORY}")
    return SimpleNamespace(**runpy.run_path(str(PACKAGE_DIRECTORY / "_schema.py")))


schema = compile_schema()


def list_messages(descriptors: Iterable[Any]) -> Iterator[Any]:
    for message in descriptors:
        if not message.GetOptions().map_entry:
            yield message
            yield from list_messages(message.nested_types)


def get_type_name(message: Any) -> str:
    return str(message.full_name).removeprefix(schema.PACKAGE).replace(".", "")


def format_message_type(message: Any, is_input: bool) -> str:
    name = get_type_name(message)
    if wrapped_field := schema.find_wrapped_field(message):
        return format_field_type(wrapped_field, is_input)
    if name == "Value":
        return "Scalar | Sequence[Scalar]" if is_input else "Any"
    if name == "VertexId" and is_input:
        return "tuple[str, str] | VertexId"
    return f"{name}Input" if is_input else name


def format_field_type(field: Any, is_input: bool) -> str:
    message = field.message_type
    if schema.is_properties(field):
        return "Mapping[str, Scalar | Sequence[Scalar] | None]" if is_input else "dict[str, Any]"
    if schema.is_map(field):
        key, value = (format_field_type(part, is_input) for part in message.fields)
        return f"dict[{key}, {value}]"
    if message:
        element = format_message_type(message, is_input)
    elif field.enum_type:
        element = f"Literal{[value.name for value in field.enum_type.values]}"
    else:
        element = SCALAR_TYPES.get(field.type, "int")
    if not schema.is_repeated(field):
        return element
    return f"Sequence[{element}]" if is_input else f"list[{element}]"


def format_typed_dicts(message: Any) -> str:
    name = get_type_name(message)
    inputs = {field.name: format_field_type(field, True) + " | None" for field in message.fields}
    inputs |= {f"{key}_": value for key, value in inputs.items() if keyword.iskeyword(key)}
    outputs = {field.name: format_field_type(field, False) for field in message.fields}
    for field in message.fields:
        if field.has_presence:
            outputs[field.name] = f"NotRequired[{outputs[field.name]}]"
    return (
        f'{name}Input = TypedDict("{name}Input", {format_fields(inputs)}, total=False)\n'
        f'{name} = TypedDict("{name}", {format_fields(outputs)})\n'
    )


def format_fields(types: dict[str, str]) -> str:
    return "{\n" + "".join(f'    "{name}": "{text}",\n' for name, text in types.items()) + "}"


def generate_messages() -> Iterator[str]:
    yield HEADER + MESSAGES_PREFIX
    for file in schema.FILES:
        yield from map(format_typed_dicts, list_messages(file.message_types_by_name.values()))
    for field in schema.get_message_class("Mutation").DESCRIPTOR.oneofs_by_name["kind"].fields:
        yield MUTATION_TEMPLATE.format(name=field.name, message=get_type_name(field.message_type))


def generate_methods() -> Iterator[str]:
    yield HEADER + "from abc import ABC, abstractmethod\nfrom collections.abc import Mapping\n"
    yield "from typing import Any, Unpack\n\nfrom raftgraph import messages\n"
    for name, definition, invocation in [
        ("BlockingMethods", "def", "self._invoke"),
        ("AsyncMethods", "async def", "await self._invoke"),
    ]:
        yield CLASS_TEMPLATE.format(name=name, definition=definition)
        for rpc, method in schema.METHODS.items():
            if not schema.is_streaming(method):
                snake_case_name = re.sub("(?<=.)(?=[A-Z])", "_", method.name).lower()
                yield METHOD_TEMPLATE.format(
                    definition=definition,
                    invocation=invocation,
                    rpc=rpc,
                    name=METHOD_NAMES.get(method.name, snake_case_name),
                    request=get_type_name(method.input_type),
                    response=get_type_name(method.output_type),
                )


(PACKAGE_DIRECTORY / "messages.py").write_text("\n".join(generate_messages()))
(PACKAGE_DIRECTORY / "_methods.py").write_text("".join(generate_methods()))
