#include "devices/desk.h"

#include <cerrno>

#include "base/rules.h"
#include "base/zeroes.h"
#include "devices/mapper.h"
#include "source/exports.h"
#include "status/coverage.h"
#include "undo/protocol.h"

namespace tidemark::devices {
namespace {

constexpr std::string_view kKernelPrefix = "kernel:";
constexpr std::size_t kLeastHoleBytes = 64 * kKiB;

bool is_hole(ByteView data) { return data.size() >= kLeastHoleBytes && is_zeroes(data); }

std::string without_life(const std::string& name) { return name.substr(0, name.find('@')); }

std::string without_date(const std::string& name) { return name.substr(name.rfind(':') + 1); }

bool concerns(const proto::Request& request, const std::string& target) {
  return request.released_databases().empty() ||
         std::ranges::any_of(request.released_databases(), [&](const std::string& database) {
           return target_of(database, false) == target;
         });
}

// Marks the volumes, of a drill or not, whose database reaches into a shard that has none here.
void mark_split_databases(const config::Config& config, bool of_drill, proto::Report& report) {
  const std::string folder(of_drill ? kDrillFolder : "");
  std::set<std::string> here;
  for (const proto::Volume& volume : report.volumes()) here.insert(volume.name());
  std::set<std::string> split;
  for (const auto& [name, shard] : config.shards) {
    auto is_here = [&](const config::Volume& one) { return here.contains(folder + one.name); };
    if (std::ranges::any_of(shard.volumes, is_here)) continue;
    for (const config::Volume& volume : shard.volumes) split.insert(volume.database);
  }
  for (proto::Volume& volume : *report.mutable_volumes()) {
    if (volume.name().starts_with(kDrillFolder) != of_drill) continue;
    volume.set_is_split(split.contains(volume.database()));
  }
}

}  // namespace

std::string device_of(const std::string& export_name) {
  const std::string volume = undo::volume_of_export(without_life(without_date(export_name)));
  return undo::is_drill_export(export_name) ? std::string(kDrillFolder) + volume : volume;
}

// Unlike other clients, the kernel can be told of a new size on the connection that it has.
class Desk::Attachment : public source::ForwardingExport {
 public:
  Attachment(std::shared_ptr<nbd::Export> inner, std::shared_ptr<bool> is_broken)
      : ForwardingExport(inner), first_(std::move(inner)), is_broken_(std::move(is_broken)) {}

  bool is_for_a_device() const override { return true; }

  void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) override {
    inner().read(offset, length, unless_closed(std::move(done)));
  }
  // Linux 6.1 has no other way to zero a range than to write it, and later ones often choose that.
  // A new ext4 would so take a sixty-fourth of its volume, in every copy.
  void write(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    is_hole(data) ? zero(offset, data.size(), fua, std::move(done))
                  : inner().write(offset, data, fua, unless_closed(std::move(done)));
  }
  void write_lent(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    is_hole(data) ? zero(offset, data.size(), fua, std::move(done))
                  : inner().write_lent(offset, data, fua, unless_closed(std::move(done)));
  }
  void zero(std::uint64_t offset, std::uint64_t length, bool fua, Callback<Status> done) override {
    inner().zero(offset, length, fua, unless_closed(std::move(done)));
  }

  void widen(std::shared_ptr<nbd::Export> now) {
    if (now->size() > size()) forward_to(std::move(now));
  }
  // A flush fails at once when the export has been closed. One that waits is not sent again.
  void probe() {
    if (std::exchange(*is_probing_, true)) return;
    flush([is_probing = is_probing_, is_broken = is_broken_](const Status& flushed) {
      *is_probing = false;
      *is_broken |= !flushed;
    });
  }

 private:
  template <typename T>
  Callback<Result<T>> unless_closed(Callback<Result<T>> done) {
    return [volume = first_, is_broken = is_broken_,
            done = std::move(done)](Result<T> got) mutable {
      if (got) return done(std::move(got));
      volume->flush([is_broken, error = got.error(), done = std::move(done)](Status open) mutable {
        *is_broken |= !open;
        if (!open) error.code = nbd::kNoAnswer;
        done(std::unexpected(error));
      });
    };
  }

  std::shared_ptr<nbd::Export> first_;  // It is closed when any that has widened it is.
  std::shared_ptr<bool> is_broken_;
  std::shared_ptr<bool> is_probing_ = std::make_shared<bool>(false);
};

Desk::Desk(env::Env env, const config::Config& config, const std::string& node, node::Host& host,
           nbd::Catalog& exports, std::function<Result<Links>()> read_devices)
    : config_(config),
      node_(node),
      host_(host),
      exports_(exports),
      read_devices_(std::move(read_devices)),
      callers_(env.network, kService,
               {[this](const env::Peer& peer) { return peer.is_operator || peer.name == node_; },
                [this](wire::CallerId caller, const proto::Request& request, const Bytes&) {
                  answer(caller, request);
                },
                [this](wire::CallerId caller) {
                  releasers_.erase(caller);
                  mappers_.erase(caller);
                }}) {}

// A stopping node fails what it is asked, where a closed connection only makes the kernel wait.
Status Desk::check_running() const {
  if (host_.has_node() && !host_.node().is_stopping()) return {};
  return std::unexpected(Error{"the node is starting or stopping", EAGAIN});
}

const config::Volume* Desk::volume_of(const std::string& name) const {
  const std::string volume = undo::volume_of_export(without_life(name));
  for (const auto& [shard_name, shard] : config_.shards) {
    const auto found = std::ranges::find(shard.volumes, volume, &config::Volume::name);
    if (found != shard.volumes.end()) return &*found;
  }
  return nullptr;
}

std::string Desk::name_for_kernel(const std::string& name) const {
  const config::Volume* volume = volume_of(name);
  const bool is_dated = volume != nullptr && rule_holds("one-epoch-for-a-device");
  return fmt::format("{}{}.{}:{}", kKernelPrefix,
                     is_dated ? host_.node().record().epoch().number() : 0,
                     is_dated ? std::max<std::uint64_t>(volume->born, 1) : 0, name);
}

Result<std::shared_ptr<nbd::Export>> Desk::open(const std::string& name) {
  if (!name.starts_with(kKernelPrefix)) {
    auto opened = exports_.open(name);
    if (opened) TRY(check_running());
    return opened;
  }
  TRY(check_running());
  const std::string plain = without_date(name);
  if (name != name_for_kernel(plain)) {
    return std::unexpected(Error{"the volume has changed since it was mapped", ENOENT});
  }
  auto opened = exports_.open(plain);
  TRY(opened);
  auto is_broken = std::make_shared<bool>(false);
  auto attachment = std::make_shared<Attachment>(std::move(*opened), is_broken);
  attachments_[device_of(plain)] = {attachment, is_broken};
  return attachment;
}

proto::Volume::Connection Desk::connection_of(const std::string& device) {
  const auto found = attachments_.find(device);
  if (found == attachments_.end()) return proto::Volume::NONE;
  const Attached& attached = found->second;
  const auto attachment = attached.attachment.lock();
  if (attachment) attachment->probe();
  if (*attached.is_broken) return proto::Volume::BROKEN;
  return attachment ? proto::Volume::LIVE : proto::Volume::NONE;
}

std::optional<proto::Volume> Desk::describe(const std::string& name) {
  if (name.ends_with(status::kStaleSuffix)) return std::nullopt;
  auto opened = host_.open(without_life(name));
  const bool is_source =
      wire::role_of(host_.node().record(), config_.nodes.at(node_).site) == wire::Role::kSource;
  if (!opened && (!is_source || opened.error().code == EPERM)) return std::nullopt;

  proto::Volume volume;
  volume.set_name(device_of(name));
  volume.set_database(volume_of(name)->database);
  volume.set_connection(connection_of(volume.name()));
  if (!opened) return volume;
  if (volume.connection() == proto::Volume::LIVE) {
    attachments_.at(volume.name()).attachment.lock()->widen(*opened);
  }
  volume.set_export_name(name_for_kernel(name));
  volume.set_size((*opened)->size());
  return volume;
}

// A device that has lost its connection may still be mounted, with writes in its cache.
Status Desk::describe_release(const proto::Request& order, proto::Report& report) const {
  const auto links = read_devices_();
  TRY(links);
  for (const Device& device : links->devices) {
    if (device.node != node_) continue;
    // A reload may have put it in another database than its label names.
    const config::Volume* volume = volume_of(device.name);
    if (concerns(order, device.target) ||
        (volume != nullptr && concerns(order, target_of(volume->database, false)))) {
      report.add_mapped(device.name);
    }
  }
  report.set_lacks_mapper(mappers_.empty());
  for (const auto& [caller, said] : mappers_) report.mutable_in_use()->MergeFrom(said.in_use());
  return {};
}

void Desk::answer(wire::CallerId caller, const proto::Request& request) {
  proto::Report report;
  report.set_id(request.id());
  Status usable = wire::check_format("the caller's map protocol", request.version(), kVersion);
  if (usable) usable = check_running();
  if (request.looks_for_users()) mappers_[caller] = request;
  const bool releases = request.releases() || !request.released_databases().empty();
  if (usable && releases && callers_.peer(caller).is_operator) {
    releasers_[caller] = request;
    usable = describe_release(request, report);
  }
  if (usable) {
    for (const auto& [releaser, order] : releasers_) {
      if (!releases && !request.looks_for_users()) break;
      report.set_is_released(report.is_released() || order.releases());
      report.mutable_released_databases()->MergeFrom(order.released_databases());
    }
    std::map<std::string, std::uint32_t> sector_bytes;
    const admin::proto::NodeStatus status = host_.node().status({});
    for (const auto& shard : status.shards()) {
      sector_bytes.insert(shard.sector_bytes().begin(), shard.sector_bytes().end());
    }
    for (const std::string& name : exports_.names()) {
      auto volume = describe(name);
      const bool is_drill = undo::is_drill_export(name);
      if (!volume || !concerns(request, target_of(volume->database(), is_drill))) continue;
      // Only the mapper is told of one that has ended. A release would wait for it to end.
      if (!request.looks_for_users() && volume->connection() == proto::Volume::BROKEN &&
          attachments_.at(volume->name()).attachment.expired()) {
        volume->clear_connection();
      }
      volume->set_sector_bytes(sector_bytes[volume_of(name)->name]);
      *report.add_volumes() = std::move(*volume);
    }
    for (const bool of_drill : {false, true}) mark_split_databases(config_, of_drill, report);
  } else {
    report.set_refusal(usable.error().message);
  }
  callers_.send(caller, wire::pack(report));
}

}  // namespace tidemark::devices
