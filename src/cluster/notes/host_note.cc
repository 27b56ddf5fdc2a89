#include "notes/host_note.h"

#include "mirror/checked_file.h"
#include "wire/owners.h"
#include "wire/pack.h"

namespace tidemark::notes {
namespace {
constexpr Nanos kSaveInterval = 1s;
constexpr std::uint64_t kMaxFileBytes = 4 * kKiB;
}  // namespace

std::string host_note_path(const config::Node& node, const std::string& shard) {
  if (node.nbd_socket.empty() || node.nbd_socket.starts_with(node.data_dir + "/")) return "";
  return fmt::format("{}.{}.reached", node.nbd_socket, shard);
}

HostNote::HostNote(env::Env env, const store::Store& store, std::string path,
                   const wire::Epoch& epoch, const std::string& shard)
    : env_(env),
      path_(std::move(path)),
      identity_(fmt::format("{:x} {} {:x} {}", store.id(), epoch.number(), epoch.ballot(),
                            wire::owner_number(epoch, shard))),
      rest_timer_(env.loop.timer([this] { save(); })),
      worker_(env.loop.worker("note", env::Priority::kBackground)) {
  worker_->compute(
      [&disk = env.disk, file = path_] { return mirror::read_file(disk, file, kMaxFileBytes); },
      [this, head = store.head()](const Result<Bytes>& file) {
        const auto content = file ? mirror::without_checksum(*file) : std::nullopt;
        const auto note =
            content ? wire::unpack<mirror::proto::StoredNote>(Bytes(*content)) : std::nullopt;
        is_read_ = true;
        objects_ = note && note->host() == identity_ && Lsn{note->position().lsn()} > head;
      });
}

void HostNote::tell(Lsn reached) {
  told_ = reached;
  save();
}

void HostNote::save() {
  if (is_saving_ || rest_timer_->is_set() || std::exchange(saved_, told_) == told_) return;
  is_saving_ = true;
  mirror::proto::StoredNote note;
  note.set_host(identity_);
  note.mutable_position()->set_lsn(std::to_underlying(told_));
  worker_->compute(
      [&disk = env_.disk, file = path_, content = mirror::with_checksum(note.SerializeAsString())] {
        return mirror::write_file(disk, file, content);
      },
      [this](const Status& written) {
        is_saving_ = false;
        if (!written) saved_ = {};
        rest_timer_->set(kSaveInterval);
      });
}

}  // namespace tidemark::notes
