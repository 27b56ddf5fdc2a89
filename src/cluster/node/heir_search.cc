#include "node/heir_search.h"

#include <algorithm>
#include <ranges>

#include "group/placement.h"
#include "notes/ballot_box.h"

namespace tidemark::node {
namespace {

constexpr int kMostVoters = 2;

notes::NoteClient::Question question_about(Copy& copy, std::uint64_t served) {
  auto weigh = [&copy, served](const mirror::proto::Note& note) {
    return note.epoch() == served ? notes::weigh(note, copy.disk.store(), served)
                                  : notes::Word::kNothing;
  };
  return {copy.shard.name, served, weigh};
}

}  // namespace

HeirSearch::HeirSearch(Copy& copy, std::function<void()> on_change)
    : copy_(copy),
      on_change_(std::move(on_change)),
      served_(copy.disk.state().served_epoch()),
      began_at_(copy.disk.state().epoch_begin()),
      heirs_peers_(copy.env, question_about(copy, served_),
                   group::peers_of(copy.config, copy.shard, other_copy_),
                   {[this] { on_change_(); }}) {
  wire::Epoch as_source;
  as_source.set_source_site(copy.node.site);
  ask(copy.node.name);
  ask(other_copy_);
  ask(group::Placement(copy.config, as_source, copy.shard).third_voter());
}

void HeirSearch::ask(const std::string& node) {
  Voter& voter = voters_[node];
  auto on_dial = [this, &voter] {
    notes::proto::ToVoter request;
    request.set_version(notes::kVotesVersion);
    request.set_shard(copy_.shard.name);
    voter.dialer->send(wire::pack(request));
  };
  auto on_close = [this, &voter](const Error&) {
    if (!std::exchange(voter.was_tried, true)) on_change_();
  };
  voter.dialer = std::make_unique<env::Dialer>(
      copy_.env, notes::kVotesService, env::ChannelOptions{},
      env::Dialer::Events{on_dial,
                          [this, &voter](const env::Message& answer) { on_answer(voter, answer); },
                          on_close});
  voter.dialer->aim_at(node);
}

void HeirSearch::on_answer(Voter& voter, const env::Message& message) {
  const auto answer = wire::unpack<notes::proto::FromVoter>(message.head);
  if (!answer) return;
  voter.was_tried = true;
  voter.has_answered = true;
  if (answer->slot().epoch() == served_ && answer->slot().has_vote()) {
    voter.vote = answer->slot().vote();
  }
  on_change_();
}

HeirSearch::Finding HeirSearch::finding() const {
  const notes::proto::Vote* latest = nullptr;
  int votes = 0;
  for (const Voter& voter : std::views::values(voters_)) {
    if (!voter.vote) continue;
    ++votes;
    // First votes, which an upgrade has made, have equal ballots.
    if (latest == nullptr || notes::is_below(latest->ballot(), voter.vote->ballot()) ||
        (!notes::is_below(voter.vote->ballot(), latest->ballot()) &&
         wire::is_later(voter.vote->owner(), latest->owner()))) {
      latest = &*voter.vote;
    }
  }
  const auto lacked = heirs_peers_.furthest_lacked();
  const std::uint64_t lacked_lsn = lacked ? lacked->position().lsn() : 0;
  if (latest != nullptr && latest->owner().node() != copy_.node.name &&
      latest->owner().began().lsn() > began_at_) {
    return lacked_lsn > latest->owner().began().lsn() ? Finding::kHeir : Finding::kUnknown;
  }
  const bool do_both_answer =
      voters_.at(copy_.node.name).has_answered && voters_.at(other_copy_).has_answered;
  return votes >= kMostVoters || (do_both_answer && lacked_lsn <= began_at_) ? Finding::kNoHeir
                                                                             : Finding::kUnknown;
}

bool HeirSearch::has_tried_all() const {
  return std::ranges::all_of(std::views::values(voters_), &Voter::was_tried) &&
         std::ranges::none_of(heirs_peers_.statements(), [](const notes::Statement& statement) {
           return statement.word == notes::Word::kSilent;
         });
}

}  // namespace tidemark::node
