#include "mirror/note_lines.h"

#include <algorithm>

#include "base/rules.h"
#include "mirror/custody.h"
#include "ship/protocol.h"
#include "wire/pack.h"

namespace tidemark::mirror {
namespace {
constexpr Nanos kRetryDelay = 1s;
}

Evidence weigh(const proto::Note& note, const store::Store& store, std::uint64_t epoch) {
  if (note.epoch() < epoch) return Evidence::kNone;
  const bool holds =
      note.epoch() == epoch && store.has_in_history(ship::from_wire(note.position()));
  return holds || !rule_holds("old-disk-does-not-serve") ? Evidence::kHolds : Evidence::kLacks;
}

NoteLines::NoteLines(env::Env env, const store::Store& store, std::string shard,
                     std::uint64_t epoch, const std::vector<std::string>& nodes, Events events)
    : env_(env),
      store_(store),
      shard_(std::move(shard)),
      epoch_(epoch),
      events_(std::move(events)),
      gap_timer_(env.loop.timer([this] { tell(*reached_, gap_); })) {
  aim_at(nodes);
}

void NoteLines::aim_at(const std::vector<std::string>& nodes) {
  auto node_of = [](const Line& line) { return line.dialer->node(); };
  lines_.remove_if([&](const Line& line) { return std::ranges::count(nodes, node_of(line)) == 0; });
  for (const std::string& node : nodes) {
    if (std::ranges::count(lines_, node, node_of) > 0) continue;
    Line& line = lines_.emplace_back();
    line.dialer = std::make_unique<env::Dialer>(
        env_, kNotebookService, env::ChannelOptions{},
        env::Dialer::Events{[this, &line] { send(line, std::nullopt); },
                            [this, &line](const env::Message& reply) { on_answer(line, reply); },
                            [this, &line](const Error&) {
                              line.is_tried = true;
                              line.is_telling = false;
                              events_.on_change();
                            }});
    line.dialer->aim_at(node);
  }
}

void NoteLines::on_answer(Line& line, const env::Message& message) {
  line.is_telling = false;
  const auto note = wire::unpack<proto::Note>(message.head);
  if (!note) return line.dialer->redial(kRetryDelay);
  line.is_tried = true;
  line.answer = weigh(*note, store_, epoch_);
  if (line.answer == Evidence::kLacks) return events_.on_lost(line.dialer->node());
  line.is_telling = rule_holds("tell-other-nodes");
  if (line.is_telling && reached_) send(line, reached_);
  events_.on_change();
}

void NoteLines::tell(Lsn reached, Nanos gap) {
  reached_ = reached;
  if (std::exchange(gap_, gap) > gap) gap_timer_->cancel();
  if (told_ == reached || gap_timer_->is_set() || lines_.empty()) return;
  told_ = reached;
  gap_timer_->set(gap);
  for (Line& line : lines_) {
    if (line.is_telling) send(line, reached);
  }
}

void NoteLines::send(Line& line, std::optional<Lsn> reached) {
  proto::ToNotebook request;
  request.set_version(kVersion);
  request.set_shard(shard_);
  if (reached) {
    request.mutable_note()->set_epoch(epoch_);
    *request.mutable_note()->mutable_position() = ship::to_wire(store_.position(*reached));
  }
  line.dialer->send(wire::pack(request));
}

bool NoteLines::has_tried_all() const { return std::ranges::all_of(lines_, &Line::is_tried); }

bool NoteLines::has_all_answers() const {
  return std::ranges::all_of(lines_, [](const Line& line) { return line.answer.has_value(); });
}

bool NoteLines::has_any_note() const {
  return std::ranges::count(lines_, Evidence::kHolds, &Line::answer) > 0;
}

}  // namespace tidemark::mirror
