#include "compare/comparer.h"

#include <ranges>

#include "base/check.h"
#include "base/rules.h"

namespace tidemark::compare {
namespace {

using store::blocks_below;
using store::kBlockBytes;
using store::kSumsInPage;
using store::Sum;

// One call of next() takes no further page beyond any of these.
constexpr std::size_t kMostExtents = 16384;
constexpr std::uint64_t kMostContestedBytes = 16 * kMiB;
constexpr std::size_t kMostWaitingNodes = 16384;

bool are_equal(Sum ours, Sum theirs) {
  return ours == theirs && (store::is_known(ours) || !rule_holds("unknown-equals-nothing"));
}

void append(std::vector<Extent>& extents, const Extent& block) {
  if (!extents.empty() && backlog::end_of(extents.back()) == backlog::begin_of(block)) {
    extents.back().length += block.length;
  } else {
    extents.push_back(block);
  }
}

}  // namespace

Ask ask_of(env::Loop& loop, Copy copy, VolumeSizes volumes) {
  return [answerer = std::make_unique<Answerer>(loop, std::move(copy), std::move(volumes))](
             proto::Question question, Callback<Result<proto::Answer>> done) {
    answerer->answer(std::move(question), std::move(done));
  };
}

Comparer::Comparer(env::Loop& loop, VolumeSizes volumes, Ask ours, Ask theirs, Options options)
    : loop_(loop),
      volumes_(std::move(volumes)),
      ask_{std::move(ours), std::move(theirs)},
      options_(options) {
  int top = 1;
  for (const auto& [volume, size] : volumes_) {
    while (top < store::kSumTreeLevels && blocks_below(top) * kBlockBytes < size) ++top;
  }
  for (const auto& [volume, size] : volumes_) {
    if (size != 0 && options_.from < backlog::Place{volume, size}) {
      levels_[top].nodes.push_back({volume});
    }
  }
  given_until_ = next_place();
}

// Zero if no node is left.
int Comparer::lowest_level() const {
  for (int level = 1; level <= store::kSumTreeLevels; ++level) {
    if (!levels_[level].nodes.empty()) return level;
  }
  return 0;
}

std::optional<backlog::Place> Comparer::next_place() const {
  const int level = lowest_level();
  if (level == 0) return std::nullopt;
  const Node& node = levels_[level].nodes.front();
  return std::max(options_.from, backlog::Place{node.volume, node.first * kBlockBytes});
}

std::uint64_t Comparer::passed_bytes() const {
  const backlog::Place next = place().value_or(backlog::kPastTheEnd);
  std::uint64_t bytes = 0;
  for (const auto& [volume, size] : volumes_) {
    if (volume <= next.volume) bytes += volume < next.volume ? size : std::min(size, next.offset);
  }
  return bytes;
}

void Comparer::next(Callback<Result<Differences>> done) {
  CHECK(!done_ && open_questions_ == 0);
  done_ = std::move(done);
  const int level = lowest_level();
  if (level == 0) return finish({});
  if (levels_[level].pages[kOurs].empty() || levels_[level].pages[kTheirs].empty()) {
    for (const Side side : {kTheirs, kOurs}) open_questions_ += ask(side, level) ? 1 : 0;
  }
  if (open_questions_ == 0) finish(descend(level));
}

// A copy need not be asked about blocks that it has said are all alike.
void Comparer::fill_in_uniform(Side side, int level) {
  const std::deque<Node>& nodes = levels_[level].nodes;
  auto& pages = levels_[level].pages[side];
  while (pages.size() < nodes.size() && nodes[pages.size()].digests[side].has_checksum()) {
    pages.push_back({nodes[pages.size()].digests[side]});
  }
}

// False if that side has enough pages waiting.
bool Comparer::ask(Side side, int level) {
  const std::deque<Node>& nodes = levels_[level].nodes;
  const auto& pages = levels_[level].pages[side];
  fill_in_uniform(side, level);
  if (pages.size() >= std::min(nodes.size(), kPagesInQuestion / 2)) return false;
  proto::Question question;
  question.set_most_read_bytes(most_read_bytes_);
  for (const Node& node : nodes | std::views::drop(pages.size())) {
    if (node.digests[side].has_checksum()) continue;
    proto::Question::Page& page = *question.add_pages();
    page.set_volume(std::to_underlying(node.volume));
    page.set_level(level);
    page.set_first(node.first);
    page.set_is_unread(options_.sends_ours && node.digests[kTheirs].is_zeroes());
    if (std::cmp_equal(question.pages_size(), kPagesInQuestion)) break;
  }
  auto on_answer = [this, side, level,
                    asked = question.pages_size()](const Result<proto::Answer>& answer) {
    const Status taken =
        answer ? take(side, level, *answer, asked) : std::unexpected(answer.error());
    if (!taken) return finish(std::unexpected(taken.error()));
    if (--open_questions_ == 0) finish(descend(level));
  };
  ask_[side](std::move(question), lifetime_.guard(std::move(on_answer)));
  return true;
}

Status Comparer::take(Side side, int level, const proto::Answer& answer, int asked) {
  const auto is_malformed = [](const proto::Answer::Page& page) {
    return page.digests().empty() || std::cmp_greater(page.digests_size(), kSumsInPage);
  };
  if (answer.pages().empty() || answer.pages_size() > asked ||
      std::ranges::any_of(answer.pages(), is_malformed)) {
    return fail("the other copy sent checksums that were not asked for");
  }
  for (const proto::Answer::Page& page : answer.pages()) {
    std::vector<Sum>& digests = levels_[level].pages[side].emplace_back(page.digests_size());
    std::ranges::transform(page.digests(), digests.begin(),
                           [](std::uint64_t bits) { return Sum{bits}; });
    fill_in_uniform(side, level);
  }
  return {};
}

Differences Comparer::descend(int level) {
  auto& [nodes, pages] = levels_[level];
  std::deque<Node>& below = levels_[level - 1].nodes;
  const std::uint64_t child_bytes = blocks_below(level - 1) * kBlockBytes;
  Differences found;
  std::uint64_t contested_bytes = 0;
  while (!pages[kOurs].empty() && !pages[kTheirs].empty() && below.size() < kMostWaitingNodes &&
         found.extents.size() < kMostExtents && contested_bytes < kMostContestedBytes) {
    const Node& node = nodes.front();
    const std::uint64_t size = volumes_.at(node.volume);
    const std::span<const Sum> our_page = pages[kOurs].front();
    const std::span<const Sum> their_page = pages[kTheirs].front();
    Extent child{node.volume, node.first * kBlockBytes, child_bytes};
    for (std::size_t index = 0; index < kSumsInPage && child.offset < size;
         ++index, child.offset += child_bytes) {
      const Sum ours = our_page[std::min(index, our_page.size() - 1)];
      const Sum theirs = their_page[std::min(index, their_page.size() - 1)];
      if (are_equal(ours, theirs) || backlog::end_of(child) <= options_.from) continue;
      if (level > 1) {
        below.push_back({node.volume, child.offset / kBlockBytes, {ours, theirs}});
        continue;
      }
      const Extent block = store::whole_blocks(child, size);
      append(found.extents, block);
      if (theirs.is_zeroes()) continue;
      append(found.contested, block);
      contested_bytes += block.length;
    }
    nodes.pop_front();
    for (auto& side : pages) side.pop_front();
  }
  return found;
}

// In a turn of its own, so that the caller may destroy whatever brought the answer.
void Comparer::finish(Result<Differences> found) {
  lifetime_.renew();
  loop_.post(lifetime_.guard([this, found = std::move(found)]() mutable {
    given_until_ = next_place();
    std::exchange(done_, {})(std::move(found));
  }));
}

}  // namespace tidemark::compare
