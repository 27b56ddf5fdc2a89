#include <ranges>

#include "admin/orders.h"
#include "base/zeroes.h"
#include "cli/command.h"
#include "cli/long_run.h"
#include "history/divergence.h"
#include "rejoin/change_files.h"
#include "rejoin/salvage_reader.h"

namespace tidemark::cli {
namespace {

// A shard's folder gets its name only when it is whole, so a second run skips just those.
class ShardOutput {
 public:
  static Result<ShardOutput> create(env::Disk& disk, const std::string& root,
                                    const config::Shard& shard) {
    ShardOutput output(disk, root, shard.name);
    TRY(disk.remove(output.draft()));
    for (const config::Volume& volume : shard.volumes) {
      auto files = rejoin::ChangeFiles::open(disk, output.draft(), volume.name, volume.size);
      TRY(files);
      output.volumes_.emplace(volume_id(volume.name), std::move(*files));
    }
    return output;
  }

  Status add(const backlog::Piece& piece, ByteView data) {
    bytes_ += data.size();
    return volumes_.at(piece.extent.volume).add(piece, data);
  }

  std::uint64_t bytes() const { return bytes_; }

  Status finish() {
    std::uint64_t lost = 0;
    for (auto& [id, volume] : std::exchange(volumes_, {})) {
      TRY(volume.sync());
      lost += volume.lost_bytes();
    }
    TRY(disk_.rename(draft(), root_ + "/" + shard_));
    TRY(disk_.sync_folder(root_));
    fmt::print("{}: {}{}\n", shard_, config::format_size(bytes_),
               lost == 0 ? "" : ", of which bad blocks have lost " + config::format_size(lost));
    std::fflush(stdout);
    return {};
  }

 private:
  ShardOutput(env::Disk& disk, std::string root, std::string shard)
      : disk_(disk), root_(std::move(root)), shard_(std::move(shard)) {}
  std::string draft() const { return fmt::format("{}/{}.partial", root_, shard_); }

  env::Disk& disk_;
  std::string root_;
  std::string shard_;
  std::map<VolumeId, rejoin::ChangeFiles> volumes_;
  std::uint64_t bytes_ = 0;
};

using Outputs = std::map<std::string, ShardOutput>;  // By shard.

Status export_uncommitted(Session& session, const std::string& node,
                          const admin::SiteStatus& promoted, const config::Shard& shard,
                          ShardOutput& output) {
  const Ticker ticker(session.env().loop, [&] {
    fmt::print(stderr, "{}: {} so far\n", shard.name, config::format_size(output.bytes()));
  });
  TRY(rejoin::read_salvage(
      session.env(), session.waiter(), node, promoted, shard,
      [&](const auto& piece, ByteView data) { return output.add(piece, data); }));
  return output.finish();
}

// For writes that no backlog lists: it was lost, or a promotion went back over them.
Status export_differences(Session& session, const admin::SiteStatus& deposed,
                          const admin::SiteStatus& source, Outputs& outputs) {
  std::vector<history::Divergence::Pair> pairs;
  for (const std::string& shard : std::views::keys(outputs)) {
    pairs.push_back({shard, deposed.node_of_shard.at(shard), source.node_of_shard.at(shard)});
  }
  auto save = [&](const std::string& shard, const history::Finding& found) {
    const bool is_zero = is_zeroes(found.content);
    return outputs.at(shard).add({{volume_id(found.volume), found.offset, found.length}, is_zero},
                                 is_zero ? ByteView{} : ByteView{found.content});
  };
  auto finish = [&](const std::string& shard) { return outputs.at(shard).finish(); };
  std::optional<history::Divergence> divergence;
  const Ticker ticker(session.env().loop,
                      [&] { fmt::print(stderr, "{:.1f}% compared\n", 100 * divergence->share()); });
  return session.await<Status>([&](auto done) {
    divergence.emplace(session.env(), session.config(), pairs,
                       history::Divergence::Events{save, finish, done});
  });
}

Status salvage(const Invocation& invocation, const std::string& out) {
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  admin::Survey survey = session.survey();
  const admin::SiteStatus status = session.look_once_fenced(survey);
  if (status.role != wire::Role::kDeposed) {
    return fail("only a deposed site has writes to salvage, and {} is not known to be one{}",
                invocation.site, causes_of(status));
  }
  env::Disk& disk = session.env().disk;
  const std::string root =
      fmt::format("{}/{}-epoch-{}", out, invocation.site, status.epoch.number() - 1);
  const admin::SiteStatus promoted = session.look_at(status.epoch.source_site());
  std::vector<std::string> missing;
  std::vector<std::string> unserved;
  Outputs to_compare;
  for (const auto& [name, shard] : session.config().shards) {
    if (disk.list(fmt::format("{}/{}", root, name))) continue;
    if (!status.node_of_shard.contains(name)) {
      missing.push_back(name);
      continue;
    }
    // Until it serves, it may not have gone back to its cut yet.
    const bool is_served = promoted.serving_shards.contains(name);
    if (promoted.epoch.number() != status.epoch.number() ||
        (!is_served && !promoted.parent_positions.contains(name))) {
      unserved.push_back(name);
      continue;
    }
    auto output = ShardOutput::create(disk, root, shard);
    TRY(output);
    if (!status.epoch.has_back_to()) {
      const Status listed =
          export_uncommitted(session, status.node_of_shard.at(name), promoted, shard, *output);
      if (listed) continue;
      if (listed.error().code != rejoin::kWritesUnlisted) return listed;
      if (!is_served) {
        unserved.push_back(name);
        continue;
      }
      fmt::print(stderr, "{}, so all that differs from site {} is exported\n",
                 listed.error().message, status.epoch.source_site());
    }
    to_compare.emplace(name, std::move(*output));
  }
  if (!to_compare.empty()) TRY(export_differences(session, status, promoted, to_compare));
  if (!unserved.empty()) {
    return fail(
        "only site {} can tell which writes of {} it lacks, and it does not serve them: run this "
        "again once it does{}",
        promoted.site, admin::name_a_few(unserved), causes_of(promoted));
  }
  if (!missing.empty()) {
    return fail("no node is ready to give the writes of {}: start them, and run this again{}",
                admin::name_a_few(missing), causes_of(status));
  }
  fmt::print("The writes that {} lacks are in {}.\n", status.epoch.source_site(), root);
  return {};
}

}  // namespace

void add_salvage_command(CLI::App& app) {
  auto out = std::make_shared<std::string>("salvage");
  add_site_command(app, "salvage",
                   "Export the writes of a deposed site that the promoted one lacks",
                   [out](const Invocation& invocation) { return salvage(invocation, *out); })
      .add_option("--out", *out, "The folder to write into")
      ->capture_default_str();
}

}  // namespace tidemark::cli
