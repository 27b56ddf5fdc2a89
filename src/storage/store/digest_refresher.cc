#include "store/digest_refresher.h"

#include "store/tree_digests.h"

namespace tidemark::store {
namespace {
// Short enough that the pages which checkpoints wrote meanwhile are still in the page cache.
constexpr Nanos kRestBetweenRounds = 4s;
constexpr int kPausePerStep = 3;  // As a multiple of what the step took.

enum class Outcome : std::uint8_t { kUnfinished, kAllButHeads, kAll };
}  // namespace

DigestRefresher::DigestRefresher(env::Env env, env::Worker& worker, std::string folder,
                                 std::shared_ptr<Volumes> volumes)
    : env_(env),
      worker_(worker),
      folder_(std::move(folder)),
      volumes_(std::move(volumes)),
      timer_(env.loop.timer([this] { step(); })) {
  timer_->set(kRestBetweenRounds);
}

void DigestRefresher::step() {
  const Volumes::Table table = volumes_->present();
  const auto due = std::find_if(table.lower_bound(next_), table.end(), [&](const auto& entry) {
    const Sum root = entry.second->sums().root();
    return root.is_page() && refreshed_[entry.second->serial()] != root;
  });
  if (due == table.end()) {
    next_ = {};
    return timer_->set(kRestBetweenRounds);
  }
  const std::shared_ptr<Volume> volume = due->second;
  const Sum root = volume->sums().root();
  auto work = [&disk = env_.disk, folder = folder_, volume, root,
               with_heads = refreshed_but_heads_[volume->serial()] == root]() -> Result<Outcome> {
    std::int64_t pages_left = TreeDigests::kPagesInStep;
    TreeDigests digests(disk, folder, *volume, pages_left);
    TRY(digests.refresh(root, with_heads));
    if (pages_left <= 0) return Outcome::kUnfinished;
    return digests.has_left_heads_out() ? Outcome::kAllButHeads : Outcome::kAll;
  };
  auto after = [this, id = volume->id(), serial = volume->serial(), root,
                is_last = std::next(due) == table.end(),
                began = env_.clock.steady()](const Result<Outcome>& outcome) {
    if (outcome == Outcome::kAll) refreshed_[serial] = root;
    if (outcome == Outcome::kAllButHeads) refreshed_but_heads_[serial] = root;
    const bool moves_on = outcome != Outcome::kUnfinished;
    if (moves_on && is_last) {
      next_ = {};
      return timer_->set(kRestBetweenRounds);
    }
    next_ = moves_on ? VolumeId{std::to_underlying(id) + 1} : id;
    timer_->set(std::min(kPausePerStep * (env_.clock.steady() - began), kRestBetweenRounds));
  };
  worker_.compute(std::move(work), lifetime_.guard(std::move(after)));
}

}  // namespace tidemark::store
