"""The encoding of protocol.md 1, driven by type annotations.

| Annotation | Wire type |
|---|---|
| `Annotated[int, N]`, `Annotated[bytes, N]` | An unsigned integer or an array of N bytes |
| `bytes`, `str`, `list[T]` | `bytes`, `string`, `list<T>` |
| A dataclass | Its fields, in order |
| `T | None` | `option<T>` |
| A union whose first type has a `PREFIX` | A type's prefix and its fields. The last needs none. |
| Any other union, or an `IntEnum` | Variants, numbered in order from 0 |
"""

import dataclasses
import io
from enum import IntEnum
from functools import cache
from types import NoneType, UnionType
from typing import Annotated, Any, Union, get_args, get_origin

from .errors import MalformedError

U8 = Annotated[int, 1]
U16 = Annotated[int, 2]
U32 = Annotated[int, 4]
U64 = Annotated[int, 8]
U128 = Annotated[int, 16]


def encode(value: Any, schema: Any = None) -> bytes:
    """Encode `value`. Only a non-generic dataclass, an enum, `bytes` or `str` can omit `schema`."""
    schema = schema or type(value)
    origin, arguments = get_origin(schema), get_args(schema)
    if origin is Annotated:
        return int.to_bytes(value, arguments[1], "little") if arguments[0] is int else bytes(value)
    if schema is str:
        return encode(value.encode())
    if schema is bytes:
        return encode(len(value), U32) + bytes(value)
    if origin is list:
        return encode(len(value), U32) + b"".join(encode(item, arguments[0]) for item in value)
    if origin in (Union, UnionType):
        if NoneType in arguments:
            return b"\0" if value is None else b"\1" + encode(value, arguments[0])
        if hasattr(arguments[0], "PREFIX"):
            return getattr(value, "PREFIX", b"") + encode(value)
        tag = [get_origin(variant) or variant for variant in arguments].index(type(value))
        return bytes([tag]) + encode(value, arguments[tag])
    if isinstance(value, IntEnum):
        return bytes([value])
    return b"".join(encode(getattr(value, name), field) for name, field in _list_fields(schema))


def decode(data: bytes, schema: Any) -> Any:
    """Decode all of `data`, or raise `MalformedError`."""
    stream = io.BytesIO(data)
    value = _read_value(stream, schema)
    if stream.tell() != len(data):
        raise MalformedError(f"{len(data) - stream.tell()} trailing bytes")
    return value


def _read_value(stream: io.BytesIO, schema: Any) -> Any:
    origin, arguments = get_origin(schema), get_args(schema)
    if schema is NoneType:
        return None
    if origin is Annotated:
        data = _read_bytes(stream, arguments[1])
        return int.from_bytes(data, "little") if arguments[0] is int else data
    if schema is str:
        try:
            return _read_value(stream, bytes).decode()
        except UnicodeDecodeError as error:
            raise MalformedError(f"a string is not UTF-8: {error.reason}") from error
    if schema is bytes:
        return _read_bytes(stream, _read_value(stream, U32))
    if origin is list:
        return [_read_value(stream, arguments[0]) for _ in range(_read_value(stream, U32))]
    if origin in (Union, UnionType):
        if hasattr(arguments[0], "PREFIX"):
            start = stream.tell()
            for variant in arguments[:-1]:
                if stream.read(len(variant.PREFIX)) == variant.PREFIX:
                    return _read_value(stream, variant)
                stream.seek(start)
            return _read_value(stream, arguments[-1])
        variants = (NoneType, arguments[0]) if NoneType in arguments else arguments
        return _read_value(stream, variants[_read_tag(stream, len(variants))])
    if origin is None and issubclass(schema, IntEnum):
        return schema(_read_tag(stream, len(schema)))
    return (origin or schema)(*(_read_value(stream, field) for _, field in _list_fields(schema)))


def _read_bytes(stream: io.BytesIO, length: int) -> bytes:
    data = stream.read(length)
    if len(data) != length:
        raise MalformedError(f"truncated: {len(data)} bytes remain, expected {length}")
    return data


def _read_tag(stream: io.BytesIO, variant_count: int) -> int:
    (tag,) = _read_bytes(stream, 1)
    if tag >= variant_count:
        raise MalformedError(f"variant {tag} is unknown, expected one below {variant_count}")
    return tag


@cache
def _list_fields(schema: Any) -> list[tuple[str, Any]]:
    """The names and types of a dataclass's fields, with type parameters substituted."""
    origin: Any = get_origin(schema) or schema
    bindings = dict(zip(getattr(origin, "__parameters__", ()), get_args(schema), strict=True))
    return [(each.name, bindings.get(each.type, each.type)) for each in dataclasses.fields(origin)]
