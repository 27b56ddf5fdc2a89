#include "node/folder_roll.h"

namespace tidemark::node {
namespace {

constexpr Nanos kPatience = 1s;  // A node must also start without etcd.
constexpr Nanos kRetryDelay = 1s;

}  // namespace

FolderRoll::FolderRoll(env::Env env, const std::string& node)
    : env_(env),
      key_("folders/" + node),
      patience_(env.loop.timer([this] { answer(false); })),
      retry_(env.loop.timer([this] { try_to_enrol(); })) {}

void FolderRoll::lacks(std::string id, Callback<bool> done) {
  done_ = std::move(done);
  patience_->set(kPatience);
  env_.etcd.get(key_, lifetime_.guard([this, id = std::move(id)](const Result<env::Entry>& roll) {
    answer(roll && !roll->value.empty() && !roll->value.contains(id));
  }));
}

void FolderRoll::answer(bool is_lacking) {
  patience_->cancel();
  if (done_) std::exchange(done_, {})(is_lacking);
}

void FolderRoll::enrol(std::string id, bool is_vouched_for) {
  line_ = std::move(id) + "\n";
  is_vouched_for_ = is_vouched_for;
  try_to_enrol();
}

void FolderRoll::try_to_enrol() {
  env_.etcd.get(key_, lifetime_.guard([this](const Result<env::Entry>& roll) {
    if (!roll) return retry_->set(kRetryDelay);
    if (roll->value.contains(line_)) return;
    if (!roll->value.empty() && !is_vouched_for_) {
      return env_.log.error(
          "etcd knows this node by other data folders: this one may be another group's. Restart "
          "the node, which then finds out");
    }
    env_.etcd.compare_and_swap(key_, roll->revision, roll->value + line_,
                               lifetime_.guard([this](const auto& swapped) {
                                 if (!swapped || !*swapped) retry_->set(kRetryDelay);
                               }));
  }));
}

}  // namespace tidemark::node
