#include "node/folder_roll.h"

namespace tidemark::node {
namespace {

constexpr Nanos kPatience = 1s;  // A node must also start without etcd.
constexpr Nanos kRetryDelay = 1s;
constexpr Nanos kCheckInterval = 5s;

}  // namespace

FolderRoll::FolderRoll(env::Env env, const std::string& node)
    : WrappedEtcd(env.etcd),
      env_(env),
      key_(key_of(node)),
      patience_(env.loop.timer([this] { answer(Listing::kUnknown); })),
      retry_(env.loop.timer([this] { try_to_enrol(); })) {}

FolderRoll::Listing FolderRoll::listing_in(const Result<env::Entry>& roll, const std::string& id) {
  if (!roll || roll->value.empty()) return Listing::kUnknown;
  return roll->value.contains(id) ? Listing::kListed : Listing::kLacking;
}

void FolderRoll::look_up(std::string id, Callback<Listing> done) {
  done_ = std::move(done);
  patience_->set(kPatience);
  env_.etcd.get(key_, lifetime_.guard([this, id = std::move(id)](const Result<env::Entry>& roll) {
    answer(listing_in(roll, id));
  }));
}

void FolderRoll::answer(Listing listing) {
  patience_->cancel();
  if (done_) std::exchange(done_, {})(listing);
}

void FolderRoll::enrol(std::string id, bool is_vouched_for) {
  line_ = std::move(id) + "\n";
  is_vouched_for_ = is_vouched_for;
  is_due_ = true;
  try_to_enrol();
}

void FolderRoll::compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                                  Callback<Result<std::optional<env::Revision>>> done) {
  if (!is_due_) return env_.etcd.compare_and_swap(key, expected, std::move(value), std::move(done));
  held_writes_.emplace_back(
      [=, this, value = std::move(value), done = std::move(done)](const Status& enrolled) mutable {
        if (!enrolled) return done(std::unexpected(enrolled.error()));
        env_.etcd.compare_and_swap(key, expected, std::move(value), std::move(done));
      });
  try_to_enrol();
}

void FolderRoll::try_to_enrol() {
  if (std::exchange(is_trying_, true)) return;
  retry_->cancel();
  env_.etcd.get(key_, lifetime_.guard([this](const Result<env::Entry>& roll) {
    if (!roll) return end_try(std::unexpected(roll.error()));
    if (roll->value.contains(line_)) return end_try({});
    if (!roll->value.empty() && !is_vouched_for_) {
      env_.log.error(
          "etcd knows this node by other data folders: this one may be another group's. Restart "
          "the node, which then finds out");
      end_try({});
      return retry_->cancel();
    }
    auto on_swap = [this](const Result<std::optional<env::Revision>>& swapped) {
      if (!swapped) return end_try(std::unexpected(swapped.error()));
      end_try(*swapped ? Status{} : fail("etcd's list of this node's data folders has changed"));
    };
    env_.etcd.compare_and_swap(key_, roll->revision, roll->value + line_, lifetime_.guard(on_swap));
  }));
}

void FolderRoll::end_try(const Status& outcome) {
  is_trying_ = false;
  is_due_ &= !outcome;
  retry_->set(outcome ? kCheckInterval : kRetryDelay);
  for (auto& write : std::exchange(held_writes_, {})) write(outcome);
}

}  // namespace tidemark::node
