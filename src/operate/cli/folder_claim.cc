#include "cli/folder_claim.h"

#include "node/provenance.h"

namespace tidemark::cli {
namespace {

using Doubt = node::Provenance::Doubt;
using Question = node::Provenance::Question;
using Listing = node::FolderRoll::Listing;
using setup::Stamp;

std::vector<Question> open_questions(Session& session, const config::Node& self,
                                     const setup::Stamps& stamps, Listing listing) {
  std::vector<Question> questions;
  if (stamps.of_shards != Stamp::kOwn) {
    // An operator deletes both when the authority is replaced.
    const bool had_stamp = stamps.of_shards == Stamp::kDamaged ||
                           (stamps.of_folder == Stamp::kMissing &&
                            group::load_edition(session.env().disk, self.data_dir));
    questions.push_back({had_stamp ? Doubt::kLostItsStamp : Doubt::kNeverStamped});
  }
  if (listing == Listing::kLacking) questions.push_back({Doubt::kStranger});
  if (listing == Listing::kUnknown) {
    questions.push_back({.doubt = Doubt::kUnlisted, .folder_id = stamps.folder_id});
  }
  for (const auto& [shard, stamp] : stamps.of_other_stores) {
    questions.push_back(
        {stamp == Stamp::kDamaged ? Doubt::kLostItsStamp : Doubt::kStranger, shard});
  }
  for (const std::string& shard : stamps.older_stores) questions.push_back({Doubt::kOlder, shard});
  return questions;
}

}  // namespace

Result<Listing> look_up_folder(const group::Seat& seat, const setup::Stamps& stamps) {
  if (stamps.folder_id.empty() || !seat.config.replicate) return Listing::kListed;
  config::Config config = seat.config;
  config.nodes.erase(seat.node);  // Otherwise this process would listen at its address.
  const auto session = Session::open(std::move(config), seat.self().site, seat.node);
  TRY(session);
  node::FolderRoll roll((*session)->env(), seat.node);
  return (*session)->await<Listing>([&](auto done) { roll.look_up(stamps.folder_id, done); });
}

Status claim_folder(Session& session, const group::Seat& seat, const setup::Stamps& stamps,
                    Listing listing, node::FolderRoll& roll) {
  const env::Env world = session.env();
  const config::Node& self = seat.self();
  const auto questions = seat.config.replicate ? open_questions(session, self, stamps, listing)
                                               : std::vector<Question>();
  for (const Question& question : questions) {
    std::optional<node::Provenance> provenance;
    session.await<bool>([&](auto done) {
      provenance.emplace(world, seat.config, self, question, [done] { done(true); });
    });
  }
  if (stamps.of_folder == Stamp::kDamaged || stamps.of_shards == Stamp::kDamaged) {
    world.log.warn("a stamp of {} was damaged, and is written anew", self.data_dir);
  }
  const Result<std::string> id = setup::stamp(seat.config, self);
  // A full disk must not keep a standby from starting.
  if (!id && id.error().code == ENOSPC) return {};
  TRY(id);
  const bool was_judged = std::ranges::any_of(
      questions, [](const Question& one) { return one.doubt != Doubt::kUnlisted; });
  if (seat.config.replicate) roll.enrol(*id, stamps.folder_id.empty() || was_judged);
  return world.disk.remove(self.data_dir + "/" + node::kTrustedFolder);
}

}  // namespace tidemark::cli
