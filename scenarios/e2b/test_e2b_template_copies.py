"""A template's `copy` puts the caller's bytes where E2B would, with the rights that E2B gives."""

from pathlib import Path

import pytest
from e2b.template.main import TemplateBuilder
from e2b.template_sync import main as sdk

from e2b import Template
from harness import TRIGGER, promise
from harness.fronts import ROOT, Front, output


def from_base(name: str = "base") -> TemplateBuilder:
    Path("context").mkdir(exist_ok=True)
    Path("context/file").write_text("final")
    return Template(file_context_path="context").from_template(name)


def test_a_copys_mode_is_not_its_parents(front: Front) -> None:
    template = from_base().copy("file", "/etc/app/file", mode=0o644 if TRIGGER else None)
    Template.build(template, "app", **front.options)
    read = output(front.create("app"), "cat /etc/app/file 2>&1 || true")
    promise(read == "final", read)


def test_a_relative_copy_goes_to_the_users_home(front: Front) -> None:
    home = "/var/www" if TRIGGER else "/home/www"
    user = f"echo www:x:33:33::{home}:/bin/bash >> etc/passwd; echo www:x:33: >> etc/group"
    script = f"{ROOT}\n{user}; mkdir -p .{home}; chown 33:33 .{home}"
    front.cluster.image(script, "--name=web", WorkingDir="")
    Template.build(from_base("web").set_user("www").copy("file", "file"), "app", **front.options)
    promise(front.create("app").files.exists(f"{home}/file"))


def test_a_forced_upload_replaces_the_cached_files(
    front: Front, monkeypatch: pytest.MonkeyPatch
) -> None:
    ask_for_link = sdk.get_file_upload_link

    def edit_after_the_hash(*words: object, **options: object) -> object:
        Path("context/file").write_text("draft" if TRIGGER else "final")
        return ask_for_link(*words, **options)

    with monkeypatch.context() as patch:
        patch.setattr(sdk, "get_file_upload_link", edit_after_the_hash)
        Template.build(from_base().copy("file", "/file"), "first", **front.options)
    template = from_base().copy("file", "/file", force_upload=True)
    Template.build(template, "second", skip_cache=True, **front.options)
    promise((read := front.create("second").files.read("/file")) == "final", read)
