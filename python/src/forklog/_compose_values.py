"""Reads values by Compose's rules, which differ from those of Python's libraries."""

import re
from collections import ChainMap
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import yaml

Variables = Mapping[str, str]

VARIABLE = re.compile(r"\$(?:(\$)|([A-Za-z_]\w*)|\{(\w+)(?:(:?)([-+?])([^{}]*))?\}|(\{))", re.ASCII)
ASSIGNMENT = re.compile(
    r"""(?:export[ \t]+)? (?P<name>[\w.\[\]-]+) [ \t]*
    (?: [=:] [ \t]* (?: '(?P<single>(?:\\.|[^'\\])*)' | "(?P<double>(?:\\.|[^"\\])*)"
                      | (?!['" \t]) (?P<bare>[^\n]*) )
      | (?=\n|\Z) )""",
    re.VERBOSE | re.DOTALL,
)
BLANKS = re.compile(r"(?:\s|#[^\n]*)*")
ESCAPES = dict(zip('abfnrtv"\\$', [*'\a\b\f\n\r\t\v"\\', "$$"], strict=True))
CONTROLS = {"n": "\n", "t": "\t"}
WORD_PART = re.compile(r"""'([^']*)'|"((?:\\.|[^"\\])*)"|((?:\\.|[^\s'"\\;&|<>()`])+)""", re.DOTALL)
UNITS = {"ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1, "m": 60, "h": 3600}
DURATION_PART = re.compile(rf"(\d+(?:\.\d+)?)({'|'.join(UNITS)})")
# Compose writes other numbers with an exponent.
PLAIN_FLOAT_MIN, PLAIN_FLOAT_MAX = 1e-4, 1e6


class _Loader(yaml.SafeLoader):  # type: ignore[misc]
    """PyYAML follows YAML 1.1, in which `off` is a boolean and `33:33` is a number."""

    yaml_implicit_resolvers: dict[str | None, list[Any]] = {}  # noqa: RUF012 (PyYAML's own)


def _integer(loader: _Loader, node: Any) -> int:
    digits = loader.construct_scalar(node).replace("_", "")
    return int(digits, 8 if re.fullmatch(r"[-+]?0[0-7]+", digits) else 0)


for _kind, _pattern in {
    "null": r"~|null|Null|NULL|",
    "bool": r"true|True|TRUE|false|False|FALSE",
    "int": r"[-+]?(0[xX][0-9a-fA-F_]+|0[oO][0-7_]+|0[bB][01_]+|0[0-7_]*|[1-9][0-9_]*)",
    "float": r"[-+]?(\.[0-9]+|[0-9][0-9_]*(\.[0-9_]*)?)([eE][-+]?[0-9]+)?",
    "timestamp": r"\d{4}-\d\d-\d\d([Tt ]\d\d?:\d\d:\d\d(\.\d*)?(Z|[-+]\d\d:\d\d)?)?",
    "merge": r"<<",
}.items():
    _Loader.add_implicit_resolver(
        f"tag:yaml.org,2002:{_kind}", re.compile(rf"({_pattern})\Z"), None
    )
_Loader.add_constructor("tag:yaml.org,2002:int", _integer)


def load(file: Path) -> Any:
    try:
        return yaml.load(file.read_bytes(), _Loader)
    except yaml.YAMLError as cause:
        raise ValueError(f"{file} is not YAML: {cause}") from None


def seconds(duration: str) -> float:
    if DURATION_PART.sub("", duration).strip():
        raise ValueError(f"{duration!r} is not a time such as 1m30s")
    return sum(float(count) * UNITS[unit] for count, unit in DURATION_PART.findall(duration))


def text(value: object) -> str | None:
    """What Compose makes of a value where it needs a string."""
    if value is None or isinstance(value, str):
        return value
    if isinstance(value, int):
        return str(value).lower()
    if isinstance(value, float) and (not value or PLAIN_FLOAT_MIN <= abs(value) < PLAIN_FLOAT_MAX):
        return str(value).removesuffix(".0")
    raise ValueError(f"Compose would change the spelling of {value}: put it in quotes")


def filled(value: Any, variables: Variables) -> Any:
    def fill(found: re.Match[str]) -> str:
        dollar, bare, braced, colon, operator, other, malformed = found.groups()
        if malformed:
            raise ValueError(f"forklog cannot fill in the variables of {value!r}")
        own = dollar or variables.get(bare or braced)
        is_set = bool(own) if colon else own is not None
        if operator == "?" and not is_set:
            raise ValueError(f"the variable {braced} is not set: {other}")
        if operator == ("+" if is_set else "-"):
            return str(filled(other, variables))
        return "" if operator == "+" else own or ""

    if isinstance(value, dict):
        return {key: filled(it, variables) for key, it in value.items()}
    if isinstance(value, list):
        return [filled(it, variables) for it in value]
    return VARIABLE.sub(fill, value) if isinstance(value, str) else value


def read_variables(file: Path, outer: Variables) -> dict[str, str]:
    """An `env_file` or a `.env`. In its values, a name of `outer` hides one of its own."""
    source, found = file.read_text(encoding="utf-8-sig"), dict[str, str]()
    known, at = ChainMap(dict(outer), found), 0
    while (blanks := BLANKS.match(source, at)) and blanks.end() < len(source):
        if not (line := ASSIGNMENT.match(source, blanks.end())):
            number = source.count("\n", 0, blanks.end()) + 1
            raise ValueError(f"forklog cannot read line {number} of {file}")
        name, at = line["name"], line.end()
        if line["single"] is not None:
            found[name] = re.sub(r"\\(')|(\\.)", r"\1\2", line["single"])
        elif line["double"] is not None:
            found[name] = filled(re.sub(r"\\(0[0-7]{3}|.)", _unescaped, line["double"]), known)
        elif line["bare"] is not None:
            found[name] = filled(line["bare"].partition(" #")[0].rstrip(), known)
        elif name in outer:
            found[name] = outer[name]
    return found


def _unescaped(escape: re.Match[str]) -> str:
    return chr(int(escape[1], 8)) if len(escape[1]) > 1 else ESCAPES.get(escape[1], escape[0])


def words(given: list[str] | str | None) -> list[str] | None:
    """Outside single quotes, a backslash escapes any character."""
    if not isinstance(given, str):
        return given
    found, at, is_in_word = list[str](), 0, False
    while at < len(given):
        if given[at].isspace():
            at, is_in_word = at + 1, False
            continue
        # Compose runs no shell. It drops what follows an operator, which nobody means it to.
        if not (part := WORD_PART.match(given, at)):
            raise ValueError(f"forklog cannot split {given!r} at {given[at]!r}: give it as a list")
        if not is_in_word:
            found.append("")
        escaped = re.sub(
            r"(?s)\\(.)", lambda it: CONTROLS.get(it[1], it[1]), part[2] or part[3] or ""
        )
        found[-1] += part[1] or escaped
        at, is_in_word = part.end(), True
    return found
