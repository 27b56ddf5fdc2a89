#!/usr/bin/python3
"""Regroups the tree of 7dbe6635, from a checkout's root. See journal/decisions/layout.md.

To port a patch, run this on 7dbe6635 with the patch and without, and compare the two trees.
"""

import os
import re
import subprocess
from pathlib import Path
from typing import Callable

GROUPS = {
    "platform": "base env os etcd pki config wire nbd",
    "storage": "store compare backlog undo",
    "replication": "cut ship bandwidth dedup mirror source standby",
    "cluster": "site group notes takeover node",
    "recovery": "history inspect restore rejoin repair",
    "operate": "status admin setup monitor devices cli",
}
RENAMED = {"mend": "repair", "refer": "dedup", "pace": "bandwidth", "watch": "monitor",
           "map": "devices"}
# What leaves a folder that is split. A test that is not named stays.
SPLIT = {
    "history": {
        "undo": "checked_scratch frames history hold index kept_layers layer old_content overlay "
                "overlay_sweep patchwork protocol recorder recovery rewind span thinning tidier "
                "undo_log unwind view scratch_test layer_fuzz",
        "inspect": "committed_cut dissent divergence moment removed_volumes shard_check site_drill "
                   "site_snapshots timetable verdict verification"},
    "admin": {
        "status": "added_since admin ballot best_copies block_health coverage fitness grouped "
                  "history_health lag observer older_image orders outlook problem problem_code "
                  "progress site_status stall survey two_images versions whereabouts "
                  "added_since_test best_copies_test lag_test site_status_test"},
    "mirror": {
        "notes": "etcd_note host_note judge notebook notes witnesses judge_test",
        "takeover": "accession advice courier disk_watch guard handover head_start held_tail "
                    "homecoming last_secret local_feed objection seal_watch stand_in station "
                    "switched_gate tail_reader title warden warden_handovers disk_watch_test "
                    "switched_gate_test"},
}
FILES = {"mend/mend": "repair", "pace/pace": "bandwidth", "map/map": "devices",
         "mirror/keeper": "tail_keeper", "group/keeper": "config_keeper",
         "history/keeper": "history_service", "store/witness": "sync_mark",
         "mirror/witnesses": "note_client"}
KEEPERS = {"mirror": "TailKeeper", "group": "ConfigKeeper", "history": "HistoryService"}
WORDS = {"custody": "shard key", "bequest": "heir terms", "warden": "takeover leader",
         "homecoming": "tail recovery", "clearance": "start check", "courier": "tail shipper",
         "vigil": "etcd watch", "suspense": "promotion hold", "debut": "new shard wait"}
SYNC_MARKS = {"await_witness": "await_sync_mark", "needs_witness": "needs_sync_mark",
              "witness_at_once": "sync_mark_at_once", "kWitnessPatience": "kSyncMarkPatience"}
TOPICS = {
    "replication": "audit backlog bad_networks bad_paths bench chaos clocks compare copies "
                   "durability limit references sick_standby stall_causes whole_requests "
                   "write_costs",
    "failover": "carry_back changed_while_deposed confirm dead_promoted_node detached_images "
                "failover fencing promotable readiness return_trip salvage second_copies "
                "switchover_cut_short two_images warrants withheld_images withheld_return "
                "without_node",
    "hosts": "local_copies lost_file_and_added_host move racks sick_source silent_nodes snapshots "
             "stale_etcd takeover",
    "recovery": "backup backup_disk backup_faults drill drill_after_rollback drills_beside "
                "going_back_repaired going_back_sick history history_changes named_snapshots "
                "restore rollback rollback_added_shard trusted_volumes verify",
    "disks": "checksums decay disks folders full_disk_memory full_xfs hung_disk identity "
             "lost_disks mark_keys marks mending opening overwriting sizes stores_in_doubt "
             "too_large",
    "config": "certificates config keys_in_use large_config layouts members names new_authority "
              "older_files reload_after_promotion reload_guards",
    "clients": "clients dovecot in_use mail_follows map postgresql reconnect sharing",
    "upgrade": "old_disputes released rollback_upgrade second_format third_format upgrade "
               "upgraded_names",
    "operate": "blocked_commands http_port lost_output package present_views procedures scripts "
               "setup status unknowns watch",
    "project": "architecture lab",
}
MEASUREMENTS = ("backlog-runs baseline figures-of-0.1.0 figures-of-earlier-builds full-size lag "
                "one-machine-runs power-cuts processor-time return-trip scale sixty-machines "
                "slow-syncs write-path monday")
REVIEWS = ("audit-of-reports cases changed-tests design-review hard-cases left-out-of-0.2.0 "
           "promise-checks")

GROUP_OF = {folder: group for group, folders in GROUPS.items() for folder in folders.split()}
TOPIC_OF = {f"test_{test}": topic for topic, tests in TOPICS.items() for test in tests.split()}
TOKEN = re.compile(r'''(//[^\n]*|/\*.*?\*/)|(R"(\w*)\(.*?\)\3"|"(?:\\.|[^"\\\n])*"|'''
                   r'''(?<![0-9a-fA-F])'(?:\\.|[^'\\\n])')''', re.S)
TRACKED = subprocess.check_output(["git", "ls-files"], text=True).split()
CPP = (".h", ".cc", ".proto")


def folder_for(old: str, rest: str) -> str:
    stem = Path(rest).name.split(".")[0]
    for new, stems in SPLIT.get(old, {}).items():
        if stem in stems.split():
            return new
    if old == "mirror" and rest.startswith("tests/") and stem != "run_test":
        return "takeover"  # These share one simulated site.
    return RENAMED.get(old, old)


def included_as(old: str, rest: str) -> str:
    name = Path(rest).name
    stem = name.split(".")[0]
    new = FILES.get(f"{old}/{stem}", stem)
    if stem.startswith("keeper_"):
        new = FILES[f"{old}/keeper"] + stem.removeprefix("keeper")
    for word, plain in WORDS.items():
        new = new.replace(word, plain.replace(" ", "_"))
    return f"{folder_for(old, rest)}/{Path(rest).with_name(new + name.removeprefix(stem))}"


def moved(path: str) -> str:
    top, *parts = path.split("/")
    stem = Path(path).stem
    if top == "src":
        name = included_as(parts[0], "/".join(parts[1:]))
        return f"src/{GROUP_OF[name.split('/')[0]]}/{name}"
    if top == "tests" and len(parts) == 1 and stem.startswith("test_"):
        return f"tests/{TOPIC_OF[stem]}/{parts[0]}"
    if top == "journal" and len(parts) == 1:
        is_review = stem in REVIEWS.split() or stem.startswith("attacks-")
        kind = ("measurements" if stem in MEASUREMENTS.split()
                else "reviews" if is_review else "decisions")
        return f"journal/{kind}/{parts[0]}"
    return path.replace("suspense_test", "promotion_hold_test")


MOVES = {path: moved(path) for path in TRACKED}
OLD_FOLDERS = {path.split("/")[1] for path in TRACKED if path.startswith("src/")}


def by_part(text: str, code: Callable[[str], str], comment: Callable[[str], str]) -> str:
    """Rewrites code and comments. Strings stay, since many are formats."""
    out, at = [], 0
    for match in TOKEN.finditer(text):
        out += [code(text[at:match.start()]), comment(match[1]) if match[1] else match[2]]
        at = match.end()
    return "".join(out) + code(text[at:])


def declared(header: str) -> set[str]:
    """The names at namespace scope, which clang-format starts in the first column."""
    text = by_part(Path(header).read_text(), lambda code: code, lambda comment: "")
    text = "".join(re.findall(r"^namespace tidemark::(?:history|admin|mirror) \{$(.*?)^\}  $",
                              text, re.M | re.S))
    names = set(re.findall(r"^(?:class|struct|enum class|enum) (\w+)(?: [^;\n]*)?\{", text, re.M))
    names |= set(re.findall(r"^using (?:\w+::)*(\w+)", text, re.M))
    names |= set(re.findall(r"^(?:inline )?const(?:expr)? [^=(\n]*?\b(k[A-Z]\w*)", text, re.M))
    return names | set(re.findall(r"^(?:[\w\[][^=(\n]*[ &*])?([a-z_0-9]+)\(", text, re.M))


HOMES: dict[str, dict[str, set[str]]] = {old: {} for old in SPLIT}
for header in TRACKED:
    if (found := re.fullmatch(r"src/(history|admin|mirror)/(\w+\.h)", header)):
        for symbol in declared(header):
            HOMES[found[1]].setdefault(symbol, set()).add(folder_for(found[1], found[2]))


def home(old: str, name: str) -> str:
    homes = HOMES[old].get(name, set())
    return next(iter(homes)) if len(homes) == 1 else old


def rename_types(text: str, old: str) -> str:
    text = re.sub(r"\b(history|admin|mirror)::(\w+)", lambda m: f"{home(m[1], m[2])}::{m[2]}", text)
    text = re.sub(rf"(?<!std::)\b({'|'.join(RENAMED)})(?=::|\.proto\.|\.proto;)",
                  lambda m: RENAMED[m[1]], text)
    text = re.sub(r"\b(mirror|group|history)::Keeper", lambda m: f"{m[1]}::{KEEPERS[m[1]]}", text)
    text = re.sub(r"\bKeeper(?=s?\b)", KEEPERS.get(old, "Keeper"), text)
    text = text.replace("Switchover::hand_over", "Switchover::reverse_roles")
    if old != "cli":
        text = re.sub(r"\bWitnesses\b", "NoteClient", text)
    for word, plain in WORDS.items():
        text = re.sub(rf"\b(k?){word.title()}(?![a-z])",
                      r"\1" + plain.title().replace(" ", ""), text)
    return re.sub(r"\bWitness\b", "SyncMark", text) if old == "store" else text


def rewrite_cpp(path: str, text: str) -> str:
    old = path.split("/")[1] if path.startswith("src/") else ""
    new = MOVES[path].split("/")[2] if old else ""
    is_split = old in SPLIT and not path.endswith(".proto")
    own = set(re.findall(r"\b(?:class|struct|enum|using|constexpr [\w:<>]+) (\w+)\b(?![;:])", text))

    def qualify(match: re.Match[str]) -> str:
        homes = HOMES[old].get(match[0], {new})
        return match[0] if new in homes or match[0] in own else f"{min(homes)}::{match[0]}"

    def code(part: str) -> str:
        if is_split:
            part = re.sub(r"(?<![\w:.])(?<!->)k?[A-Z]\w+", qualify, part)
            if new != old:
                part = re.sub(r"(?<![\w:])proto::", f"{old}::proto::", part)
        part = rename_types(part, old)
        for word, plain in WORDS.items():
            part = re.sub(rf"(?<![a-zA-Z]){word}(?![a-z])", plain.replace(" ", "_"), part)
        part = re.sub("|".join(SYNC_MARKS), lambda m: SYNC_MARKS[m[0]], part)
        return re.sub(r"\bwitness(_?)\b", r"sync_mark\1", part) if old == "store" else part

    def comment(part: str) -> str:
        part = rename_types(rewrite_paths(part), old)
        part = re.sub(rf"\b({'|'.join(WORDS)})\b", lambda m: WORDS[m[1]], part)
        return re.sub(r"\bwitness\b", "sync mark", part) if old == "store" else part

    text = re.sub(r'^(#include|import) "(\w+)/([^"]+)"',
                  lambda m: f'{m[1]} "{included_as(m[2], m[3])}"' if m[2] in OLD_FOLDERS else m[0],
                  text, flags=re.M)
    text = text.replace("tidemark::group {\nclass Keeper", "tidemark::group {\nclass ConfigKeeper")
    if path.startswith("src/admin/switchover."):
        text = re.sub(r"\bhand_over\(", "reverse_roles(", text)
    if path == "src/store/tests/applier_test.cc":
        text = text.replace("Witness", "Onlooker")
    text = by_part(text, code, comment)
    return re.sub(rf"namespace tidemark::{old}\b", f"namespace tidemark::{new}", text)


def rewrite_paths(text: str) -> str:
    def source(match: re.Match[str]) -> str:
        folder, name = match[2], match[3]
        is_code = any(f"src/{folder}/{name}{end}" in MOVES for end in ("", ".h", ".cc"))
        if not is_code or not (match[1] or "." in name or match.string[match.start() - 1] == "`"):
            return match[0]
        new = included_as(folder, name)
        return f"src/{GROUP_OF[new.split('/')[0]]}/{new}" if match[1] else new

    folders = "|".join(OLD_FOLDERS)
    text = re.sub(rf"\b(src/)?({folders})/((?:tests/|fuzz/|bench/)?\w+(?:\.(?:h|cc|proto))?)\b",
                  source, text)
    text = re.sub(rf"\bsrc/({folders})\b(?!/\w+[./])",
                  lambda m: f"src/{GROUP_OF[RENAMED.get(m[1], m[1])]}/{RENAMED.get(m[1], m[1])}",
                  text)
    return re.sub(r"\b(?:tests/test_\w+\.py|journal/[\w.-]+\.md)",
                  lambda m: MOVES.get(m[0], m[0]), text)


def rewrite_markdown(path: str, text: str) -> str:
    def link(match: re.Match[str]) -> str:
        target = os.path.normpath(Path(path).parent / match[1])
        if not os.path.exists(target):
            return match[0]
        return "](" + os.path.relpath(MOVES.get(target, target), Path(MOVES[path]).parent)

    def code(match: re.Match[str]) -> str:
        return rename_types(match[0], "")

    parts = re.split(r"(\]\([^)#\s:]+(?=[)#]))", text)
    parts[1::2] = [re.sub(r"\]\((.+)", link, part) for part in parts[1::2]]
    parts[::2] = [re.sub(r"`[^`\n]+`", code, rewrite_paths(part)) for part in parts[::2]]
    return "".join(parts)


def rewrite_python(path: str, text: str) -> str:
    text = re.sub(r"^from (test_\w+)", lambda m: f"from {TOPIC_OF[m[1]]}.{m[1]}", text, flags=re.M)
    text = re.sub(r"^import (test_\w+)", lambda m: f"from {TOPIC_OF[m[1]]} import {m[1]}", text,
                  flags=re.M)
    if MOVES[path] != path:
        text = re.sub(r"(__file__\)(?:\.resolve\(\))?)\.(?:parents\[1\]|parent\.parent)",
                      r"\1.parents[2]", text)
        text = re.sub(r"__file__\)\.parent\b", "__file__).parents[1]", text)
        text = text.replace("__file__).with_name(", "__file__).parent.with_name(")
    return rewrite_paths(text)


def rewrite(path: str, text: str) -> str:
    if path.endswith(CPP) and not path.startswith("experiments/"):
        return rewrite_cpp(path, text)
    if path.endswith(".md"):
        return rewrite_markdown(path, text)
    if path.endswith(".py"):
        return rewrite_python(path, text)
    return re.sub(rf"\btm_({'|'.join(RENAMED)})\b", lambda m: "tm_" + RENAMED[m[1]],
                  rewrite_paths(text))


def main() -> None:
    texts = {path: rewrite(path, Path(path).read_text()) for path in TRACKED
             if not path.endswith((".png", ".xz", ".patch"))}
    for path, text in texts.items():
        Path(path).write_text(text)
    for path, new in MOVES.items():
        os.renames(path, new)
    for topic in TOPICS:
        Path("tests", topic, "__init__.py").touch()


main()
