"""The C++ folders use each other only as docs/contributing/architecture.md allows."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
FOLDERS = {path.parent.name: path.parent for top in ("src", "lab", "testing")
           for path in (ROOT / top).rglob("CMakeLists.txt")}
PAGE = (ROOT / "docs" / "contributing" / "architecture.md").read_text()
TABLE = PAGE.split("## Which folder may use which")[1].split("\n## ")[0]
ROWS = re.findall(r"^\| `([\w/]+)` \| (\d+) \|", TABLE, re.M)
LAYER = {Path(folder).name: int(layer) for folder, layer in ROWS}


def linked_by(folder: str) -> set[str]:
    text = (FOLDERS[folder] / "CMakeLists.txt").read_text()
    uses = text.split("tidemark_subsystem(")[1].split(")")[0].split("TESTS_USE")[0]
    direct = set(re.findall(r"\btm_(\w+)", uses))
    return direct.union(*map(linked_by, direct))


def included_by(folder: str) -> set[str]:
    library = [path for pattern in ("*.h", "*.cc", "*.proto")
               for path in FOLDERS[folder].glob(pattern) if path.name != "main.cc"]
    text = "".join(path.read_text() for path in library)
    return set(re.findall(r'^(?:#include|import) "(\w+)/', text, re.M)) - {folder}


def test_the_table_has_every_folder():
    assert {ROOT / folder for folder, _ in ROWS} == set(FOLDERS.values())


def test_a_folder_links_only_lower_layers():
    assert [(folder, used) for folder in FOLDERS for used in linked_by(folder)
            if LAYER[used] >= LAYER[folder]] == []


def test_a_folder_includes_only_what_it_links():
    assert [(folder, used) for folder in FOLDERS
            for used in included_by(folder) - linked_by(folder)] == []


def test_the_product_links_no_tool():
    product = {name for name, path in FOLDERS.items() if path.is_relative_to(ROOT / "src")}
    assert [(folder, used) for folder in product for used in linked_by(folder) - product] == []
