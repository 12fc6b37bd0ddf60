"""Tiny projects for real build tools.

Each input holds a token such as `v123456`, and each file in a project's directory of parts is named
by one. A build copies the tokens to its outputs, so it is stale if those have other tokens than the
inputs.
"""

import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

FIRST_TOKEN = 100_000


@dataclass(frozen=True)
class Project:
    name: str
    fixed: Mapping[str, str]
    """The files that nobody edits, with their contents."""
    inputs: Mapping[str, str]
    """The files that are edited, each with `TOKEN` in its contents."""
    build: str
    partial_builds: Sequence[str]
    outputs: str
    """A command that prints what was built."""
    parts: str = "parts"
    part_ending: str = ""
    untracked: Sequence[str] = ()
    """Inputs and outputs that git neither tracks nor ignores."""
    generated: Sequence[str] = ()
    """Outputs that git may not ignore, and that a clean build must therefore remove."""
    starts_built: bool = False

    def first_token(self, path: str) -> str:
        return f"v{FIRST_TOKEN + list(self.inputs).index(path)}"

    def text(self, path: str, token: str) -> str:
        return self.inputs[path].replace("TOKEN", token)


# Each output, with its inputs. `list` watches a directory, and `modules` is one.
_GRAPH = {
    "gen.h": "gen.in more.in",
    "obj/a.o": "a.c gen.h",
    "obj/b.o": "b.c common.h",
    "c.o": "c.c common.h local.cfg",
    "summary": "obj/b.o",
    "app": "obj/a.o c.o summary list",
}
_RULES = [
    *((out, needs, f"mkdir -p obj; cat {needs} > {out}") for out, needs in _GRAPH.items()),
    ("list", "parts", "ls parts > list"),
    ("modules", "package.json", "mkdir -p modules; cp package.json modules; touch modules"),
]
_GENERATED = ("gen.h", "list", "summary")


def _graph(tool: str, generated: str) -> Project:
    """`generated` says whether git ignores, tracks or does not know three of the outputs."""
    if tool == "make":
        rules = [f"{out}: {needs}\n\t{command}\n" for out, needs, command in _RULES]
        fixed = {"Makefile": "all: app modules\n" + "".join(rules)}
    else:
        rules = [f"build {out}: sh {needs}\n  run = {command}\n" for out, needs, command in _RULES]
        fixed = {"build.ninja": "rule sh\n  command = $run\n" + "".join(rules)}
    ignored = ["obj/", "*.o", "app", "modules/", ".ninja_*", "*.log"]
    ignored += _GENERATED if generated == "ignored" else ()
    inputs = "a.c b.c c.c common.h gen.in more.in package.json local.cfg"
    return Project(
        name=f"{tool}, generated files {generated}",
        fixed=fixed | {".gitignore": "\n".join(ignored)},
        inputs=dict.fromkeys(inputs.split(), "TOKEN"),
        build=tool,
        partial_builds=[f"{tool} {it}" for it in (*_GENERATED, "obj/b.o", "modules")],
        outputs="cat app modules/package.json",
        untracked=["local.cfg", *(_GENERATED if generated == "untracked" else ())],
        generated=_GENERATED,
        starts_built=generated == "tracked",
    )


def _cargo() -> Project:
    def package(name: str) -> str:
        return f'[package]\nname = "{name}"\nversion = "0.1.0"\nedition = "2021"\n'

    script = """fn main() {
        println!("cargo:rerun-if-changed=parts\\ncargo:rerun-if-changed=gen.in");
        let parts = std::fs::read_dir("parts").unwrap().map(|it| it.unwrap().file_name());
        let text = format!("{:?} {}", Vec::from_iter(parts), std::fs::read_to_string("gen.in").unwrap());
        std::fs::write(std::env::var("OUT_DIR").unwrap() + "/gen", text).unwrap();
    }"""  # noqa: E501
    main = """mod a; mod b; fn main() {
        let files = [include_str!(concat!(env!("OUT_DIR"), "/gen")), include_str!("../local.cfg")];
        println!("{files:?} {} {} {} {} TOKEN", a::IT, b::IT, inner::IT, inner::c::IT);
    }"""
    constant = 'pub const IT: &str = "TOKEN";'
    settings = "[profile.dev]\ndebug = false\nincremental = false\nstrip = true\n[workspace]\n"
    return Project(
        name="cargo",
        fixed={
            "Cargo.toml": package("app") + '[dependencies]\ninner.path = "inner"\n' + settings,
            "inner/Cargo.toml": package("inner"),
            "build.rs": script,
            ".gitignore": "/target\nCargo.lock\n*.log",
        },
        inputs=dict.fromkeys(["src/a.rs", "src/b.rs", "inner/src/c.rs"], constant)
        | dict.fromkeys(["gen.in", "local.cfg"], "TOKEN")
        | {"src/main.rs": main, "inner/src/lib.rs": f"pub mod c; {constant}"},
        build="cargo build --offline -j1",
        partial_builds=["cargo build --offline -j1 -p inner"],
        outputs="target/debug/app",
        untracked=["local.cfg"],
    )


def _tsc(record: str) -> Project:
    """Package `b` inlines the constants of package `a`, so it is stale if they change under it."""
    options = {"composite": True, "outDir": "dist", "rootDir": "src", "tsBuildInfoFile": record}
    options |= {"types": [], "lib": ["es5"], "skipLibCheck": True}
    settings = {"compilerOptions": options, "include": ["src"]}
    uses = [f'import {{ E as {it} }} from "../../a/dist/{it}"; {it}.V.length' for it in "xyz"]
    return Project(
        name=f"tsc -b, with {record}",
        fixed={
            "a/tsconfig.json": json.dumps(settings),
            "b/tsconfig.json": json.dumps(settings | {"references": [{"path": "../a"}]}),
            "b/src/uses.ts": "\n".join(uses),
            ".gitignore": "dist/\n*.tsbuildinfo\n*.log",
        },
        inputs={f"a/src/{it}.ts": 'export const enum E { V = "TOKEN" }' for it in "xyz"}
        | {f"b/src/{it}.ts": 'export const it = "TOKEN"' for it in ("p", "q", "r", "local")},
        build="tsc -b b",
        partial_builds=["tsc -b a"],
        # No build removes the output of a deleted file.
        outputs="cat b/dist/*.js; for it in b/src/parts/*; do it=${it##*/}; "
        "ls b/dist/parts/${it%.ts}.js; done",
        parts="b/src/parts",
        part_ending=".ts",
        untracked=["b/src/local.ts"],
    )


PROJECTS = [
    *(_graph("make", generated) for generated in ("ignored", "tracked", "untracked")),
    _cargo(),
    _tsc("dist/.tsbuildinfo"),
    *(_graph("ninja", generated) for generated in ("ignored", "tracked", "untracked")),
    _cargo(),
    _tsc("record.tsbuildinfo"),
]
"""Seeds take them in turn."""
