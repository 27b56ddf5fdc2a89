#include "cli/salvage_command.h"

#include "admin/orders.h"
#include "config/quantity.h"
#include "node/salvage.h"
#include "node/source_site.h"
#include "ship/batch.h"

namespace tidemark::cli {
namespace {

// One volume's changes: a sparse image that holds only them, and a list of where they are.
class VolumeOutput {
 public:
  static Result<VolumeOutput> create(env::Disk& disk, const std::string& path, std::uint64_t size) {
    auto image = disk.open(path + ".changes", env::OpenMode::kCreate);
    TRY(image);
    auto list = disk.open(path + ".extents", env::OpenMode::kCreate);
    TRY(list);
    TRY((*image)->resize(size));
    return VolumeOutput(std::move(*image), std::move(*list));
  }

  Status add(const backlog::Piece& piece, ByteView data) {
    const std::string line = fmt::format("{} {} {}\n", piece.extent.offset, piece.extent.length,
                                         piece.is_zero ? "zero" : "data");
    TRY(list_->write(listed_, line));
    listed_ += line.size();
    return image_->write(piece.extent.offset, data);
  }

  Status finish() {
    TRY(image_->sync());
    return list_->sync();
  }

 private:
  VolumeOutput(std::shared_ptr<env::File> image, std::shared_ptr<env::File> list)
      : image_(std::move(image)), list_(std::move(list)) {}

  std::shared_ptr<env::File> image_;
  std::shared_ptr<env::File> list_;
  std::uint64_t listed_ = 0;
};

Result<std::uint64_t> salvage_shard(Session& session, const std::string& node,
                                    const config::Shard& shard, const std::string& folder) {
  const env::Env env = session.env();
  std::map<VolumeId, VolumeOutput> outputs;
  for (const config::Volume& volume : shard.volumes) {
    auto output = VolumeOutput::create(env.disk, folder + "/" + volume.name, volume.size);
    TRY(output);
    outputs.emplace(volume_id(volume.name), std::move(*output));
  }
  const ship::VolumeSizes sizes = node::terms_of(shard, {}).volumes;
  std::function<void(Result<env::Message>)> deliver;
  const auto channel =
      env.network.connect(node, node::salvage_service_of(shard.name), {.silence_limit = 10s},
                          {[&](env::Message message) { deliver(std::move(message)); },
                           [&](const Error& error) { deliver(std::unexpected(error)); }});
  std::uint64_t bytes = 0;
  while (true) {
    const auto message = session.await<Result<env::Message>>([&](auto done) {
      deliver = done;
      channel->send(wire::pack(ship::proto::SalvageRequest{}));
    });
    TRY(message);
    const auto reply = wire::unpack<ship::proto::SalvageReply>(message->head);
    if (!reply || !reply->error().empty()) {
      return fail("{}: {}", node, reply ? reply->error() : "its reply cannot be parsed");
    }
    if (!reply->has_batch()) break;
    const auto pieces = ship::pieces_of(reply->batch(), sizes);
    TRY(pieces);
    if (pieces->data_bytes != message->body.size()) return fail("{}: a batch is malformed", node);
    ByteView data = message->body;
    for (const backlog::Piece& piece : pieces->list) {
      const ByteView content = data.substr(0, piece.is_zero ? 0 : piece.extent.length);
      TRY(outputs.at(piece.extent.volume).add(piece, content));
      data.remove_prefix(content.size());
    }
    bytes += pieces->data_bytes;
  }
  for (auto& [volume, output] : outputs) TRY(output.finish());
  return bytes;
}

// A shard's folder gets its name only when it is whole, so a second run skips just those.
Status salvage(const Target& target, const std::string& out) {
  const auto opened = Session::open(target);
  TRY(opened);
  Session& session = **opened;
  admin::Survey survey = session.survey();
  const admin::SiteStatus status = session.look_once_fenced(survey);
  if (status.role != wire::Role::kDeposed) {
    return fail("only a deposed site has writes to salvage, and {} is not known to be one{}",
                target.site, causes_of(status));
  }
  env::Disk& disk = session.env().disk;
  const std::string root =
      fmt::format("{}/{}-epoch-{}", out, target.site, status.epoch.number() - 1);
  std::vector<std::string> missing;
  for (const auto& [name, shard] : session.config().shards) {
    const std::string folder = fmt::format("{}/{}", root, name);
    if (disk.list(folder)) continue;
    if (!status.node_of_shard.contains(name)) {
      missing.push_back(name);
      continue;
    }
    const std::string partial = folder + ".partial";
    TRY(disk.remove(partial));
    TRY(disk.make_folders(partial));
    const auto bytes = salvage_shard(session, status.node_of_shard.at(name), shard, partial);
    TRY(bytes);
    TRY(disk.sync_folder(partial));
    TRY(disk.rename(partial, folder));
    TRY(disk.sync_folder(root));
    fmt::print("{}: {}\n", name, config::format_size(*bytes));
    std::fflush(stdout);
  }
  if (!missing.empty()) {
    return fail("no node is ready to give the writes of {}: start them, and run this again{}",
                admin::name_a_few(missing), causes_of(status));
  }
  fmt::print("The writes that never committed are in {}.\n", root);
  warn_of_rollback(target.site, status.epoch);
  return {};
}

}  // namespace

void warn_of_rollback(const std::string& site, const wire::Epoch& epoch) {
  if (!epoch.has_back_to()) return;
  fmt::print(
      "Site {1} went back to cut {2} when it was promoted, so only {0} has the writes from there "
      "to cut {3}. `tidemark salvage` does NOT export those, and a rejoin discards them: copy what "
      "you need from the read-only exports of {0} first.\n",
      site, epoch.source_site(), epoch.back_to().number(), epoch.parent_cut().number());
}

void add_salvage_command(CLI::App& app) {
  auto out = std::make_shared<std::string>("salvage");
  add_site_command(app, "salvage", "Export the writes of a deposed site that never committed",
                   [out](const Target& target) { return salvage(target, *out); })
      .add_option("--out", *out, "The folder to write into")
      ->capture_default_str();
}

}  // namespace tidemark::cli
