#include "group/marks.h"

#include <algorithm>

#include "wire/warrant.h"

namespace tidemark::group {
namespace {

using Key = std::pair<std::string_view, Mark::Kind>;

Key key_of(const Mark& mark) { return {mark.node(), mark.kind()}; }

Bytes terms_of(Mark mark) {
  mark.clear_warrant();
  return "mark\n" + mark.SerializeAsString();
}

}  // namespace

const Mark* find_mark(const Rosters& rosters, const std::string& node, Mark::Kind kind) {
  const auto found = std::ranges::find(rosters.marks(), Key(node, kind), key_of);
  return found == rosters.marks().end() ? nullptr : &*found;
}

bool is_marked(const Rosters& rosters, const std::string& node, Mark::Kind kind) {
  const Mark* mark = find_mark(rosters, node, kind);
  return mark != nullptr && mark->is_set();
}

std::set<std::string> drained_nodes(const Rosters& rosters) {
  std::set<std::string> nodes;
  for (const Mark& mark : rosters.marks()) {
    if (mark.kind() == Mark::DRAINED && mark.is_set()) nodes.insert(mark.node());
  }
  return nodes;
}

bool is_news(const Rosters& rosters, const Mark& mark) {
  auto rank = [](const Mark& one) {
    return std::tuple(one.serial(), one.is_set(), std::string_view(one.warrant()));
  };
  const Mark* known = find_mark(rosters, mark.node(), mark.kind());
  return known == nullptr || rank(mark) > rank(*known);
}

bool raise(Rosters& rosters, const Mark& mark) {
  if (!is_news(rosters, mark)) return false;
  auto& marks = *rosters.mutable_marks();
  const auto known = std::ranges::find(marks, key_of(mark), key_of);
  *(known == marks.end() ? marks.Add() : &*known) = mark;
  std::sort(marks.pointer_begin(), marks.pointer_end(),
            [](const Mark* a, const Mark* b) { return key_of(*a) < key_of(*b); });
  return true;
}

Result<Mark> next_mark(env::Network& network, const Rosters& known, const std::string& node,
                       Mark::Kind kind, bool is_set) {
  const Mark* last = find_mark(known, node, kind);
  Mark mark;
  mark.set_node(node);
  mark.set_kind(kind);
  mark.set_serial(last == nullptr ? 1 : last->serial() + 1);
  mark.set_is_set(is_set);
  auto signature = network.sign(terms_of(mark));
  TRY(signature);
  mark.set_warrant(std::move(*signature));
  return mark;
}

Status check_warrant(env::Network& network, const Mark& mark) {
  if (mark.kind() == Mark::DRAINED) {
    return wire::check_warrant(network, terms_of(mark), mark.warrant());
  }
  if (mark.kind() != Mark::STOPPED) return fail("its kind is unknown");
  const auto signer = network.signer_of(terms_of(mark), mark.warrant());
  TRY(signer);
  return signer->name == mark.node() ? Status{} : fail("it is signed by {}", signer->name);
}

Status check_spares_the_drained(const config::Config& running, const config::Config& next,
                                const Rosters& known) {
  for (const std::string& name : drained_nodes(known)) {
    if (!running.nodes.contains(name) || !next.nodes.contains(name)) continue;
    for (const auto& [shard, unused] : next.shards) {
      if (next.has_copy_on(shard, next.nodes.at(name)) &&
          !running.has_copy_on(shard, running.nodes.at(name))) {
        return fail(
            "{0} is drained, and this would give it a copy of shard {1}: choose or add another "
            "node, or run `tidemark drain {0} --undo`",
            name, shard);
      }
    }
  }
  return {};
}

}  // namespace tidemark::group
