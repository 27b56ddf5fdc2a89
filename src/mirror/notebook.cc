#include "mirror/notebook.h"

#include <cerrno>

#include "base/rules.h"
#include "mirror/checked_file.h"
#include "mirror/custody.h"

namespace tidemark::mirror {
namespace {
constexpr Nanos kSaveInterval = 1s;
constexpr std::uint64_t kMaxFileBytes = 16 * kMiB;
constexpr int kMaxNotes = 1 << 16;
}  // namespace

Notebook::Notebook(env::Env env, std::string path, std::set<std::string> site_nodes)
    : env_(env),
      path_(std::move(path)),
      site_nodes_(std::move(site_nodes)),
      rest_timer_(env.loop.timer([this] {
        is_saving_ = false;
        save();
      })),
      worker_(env.loop.worker("notes", env::Priority::kBackground)),
      callers_(env.network, kNotebookService,
               {[this](const env::Peer& peer) {
                  return !peer.is_operator && site_nodes_.contains(peer.name);
                },
                [this](wire::CallerId caller, const proto::ToNotebook& request, const Bytes&) {
                  on_request(caller, request);
                }}) {
  load();
  notes_.set_format(kVersion);
}

void Notebook::load() {
  const auto file = read_file(env_.disk, path_, kMaxFileBytes);
  if (!file && file.error().code == ENOENT) return;
  const auto content = file ? without_checksum(*file) : std::nullopt;
  const auto stored = content ? wire::unpack<proto::Notes>(Bytes(*content)) : std::nullopt;
  if (!stored || stored->format() != kVersion) {
    return env_.log.warn("cannot use {}, and starts it afresh", path_);
  }
  notes_ = *stored;
}

void Notebook::on_request(wire::CallerId caller, const proto::ToNotebook& request) {
  if (request.version() != kVersion || std::ssize(tellers_) >= kMaxNotes) return;
  auto& notes = *notes_.mutable_by_shard();
  if (!request.has_note()) {
    tellers_[request.shard()] = caller;
    const auto known = notes.find(request.shard());
    return callers_.send(caller, wire::pack(known == notes.end() ? proto::Note{} : known->second));
  }
  const auto teller = tellers_.find(request.shard());
  if (teller == tellers_.end() || teller->second != caller) return;
  notes[request.shard()] = request.note();
  is_changed_ = rule_holds("save-the-notes");
  save();
}

void Notebook::save() {
  if (is_saving_ || !std::exchange(is_changed_, false)) return;
  is_saving_ = true;
  worker_->compute(
      [&disk = env_.disk, path = path_, content = with_checksum(notes_.SerializeAsString())] {
        return write_file(disk, path, content);
      },
      [this](const Status& saved) {
        is_changed_ |= !saved;
        rest_timer_->set(kSaveInterval);
      });
}

}  // namespace tidemark::mirror
