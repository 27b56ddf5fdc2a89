#include "compare/answerer.h"

#include "compare/comparer.h"

namespace tidemark::compare {
namespace {

using store::kBlockBytes;
using store::kSumsInPage;
using store::Sum;

constexpr Nanos kReadingTime = 250ms;  // For one answer: long beside a round trip.
constexpr std::size_t kMostOpenReads = 32;
constexpr std::uint64_t kMostOpenBytes = 16 * kMiB;
constexpr std::uint64_t kMostBytesInRead = kMiB;

std::vector<Sum> digests_of(const Extent& extent, ByteView content) {
  std::vector<Sum> digests;
  for (std::uint64_t at = 0; at < extent.length; at += kBlockBytes) {
    const ByteView block = content.substr(at, kBlockBytes);
    const bool is_lost = store::find_mark(extent.volume, extent.offset + at, block).has_value();
    digests.push_back(is_lost ? store::kNoDigest : Sum::known(store::block_sum(block)));
  }
  return digests;
}

}  // namespace

Answerer::Answerer(env::Loop& loop, Copy copy, VolumeSizes volumes)
    : loop_(loop),
      copy_(std::move(copy)),
      volumes_(std::move(volumes)),
      reading_time_(loop.timer([] {})) {}

void Answerer::answer(proto::Question question, Callback<Result<proto::Answer>> done) {
  lifetime_.renew();
  question_ = std::move(question);
  done_ = std::move(done);
  unread_.clear();
  begun_pages_ = open_reads_ = 0;
  listed_bytes_ = open_bytes_ = 0;
  loop_.post(lifetime_.guard([this] {
    auto asked = asked_pages();
    if (!asked) return finish(std::unexpected(asked.error()));
    copy_.digests(std::move(*asked), lifetime_.guard([this](Result<Pages> filled) {
      if (!filled) return finish(std::unexpected(filled.error()));
      pages_ = std::move(*filled);
      reading_time_->set(kReadingTime);
      read_more();
    }));
  }));
}

Result<Pages> Answerer::asked_pages() const {
  if (question_.pages().empty() || std::cmp_greater(question_.pages_size(), kPagesInQuestion)) {
    return fail("a comparison asked for {} pages at once", question_.pages_size());
  }
  Pages pages;
  for (const proto::Question::Page& page : question_.pages()) {
    const auto volume = volumes_.find(VolumeId{page.volume()});
    const auto level = static_cast<int>(page.level());
    if (volume == volumes_.end() || level < 1 || level > store::kSumTreeLevels ||
        page.first() % store::blocks_below(level) != 0 ||
        page.first() >= store::blocks_to_hold(volume->second)) {
      return fail("a comparison asked for block {} of volume {:08x}, which this copy lacks",
                  page.first(), page.volume());
    }
    pages.push_back({volume->first, level, page.first()});
  }
  return pages;
}

bool Answerer::may_begin_page() const {
  if (begun_pages_ == pages_.size()) return false;
  const std::uint64_t most = question_.most_read_bytes();
  return begun_pages_ == 0 || (reading_time_->is_set() && (most == 0 || listed_bytes_ < most));
}

void Answerer::list_unknown(std::size_t page) {
  const store::DigestPage& leaf = pages_[page];
  if (leaf.level != 1 || question_.pages(static_cast<int>(page)).is_unread()) return;
  const std::uint64_t size = volumes_.at(leaf.volume);
  for (std::uint64_t index = 0; index < kSumsInPage && leaf.child(index).offset < size; ++index) {
    if (store::is_known(leaf.children[index])) continue;
    const Extent block = store::whole_blocks(leaf.child(index), size);
    listed_bytes_ += block.length;
    if (!unread_.empty() && unread_.back().extent.end() == block.offset &&
        unread_.back().extent.length < kMostBytesInRead) {
      unread_.back().extent.length += block.length;
    } else {
      unread_.push_back({page, block});
    }
  }
}

void Answerer::read_more() {
  while (done_ && open_reads_ < kMostOpenReads && open_bytes_ < kMostOpenBytes) {
    while (unread_.empty() && may_begin_page()) list_unknown(begun_pages_++);
    if (unread_.empty()) break;
    const Run run = unread_.front();
    unread_.pop_front();
    ++open_reads_;
    open_bytes_ += run.extent.length;
    copy_.read(run.extent, lifetime_.guard([this, run](Result<Bytes> content) {
      content ? hash(run, std::move(*content)) : finish(std::unexpected(content.error()));
    }));
  }
  if (done_ && open_reads_ == 0) finish(pack());
}

void Answerer::hash(const Run& run, Bytes content) {
  if (!worker_) worker_ = loop_.worker("compare", env::Priority::kBackground);
  worker_->compute([run, content = std::move(content)] { return digests_of(run.extent, content); },
                   lifetime_.guard([this, run](const std::vector<Sum>& digests) {
                     store::DigestPage& leaf = pages_[run.page];
                     const std::uint64_t index = run.extent.offset / kBlockBytes - leaf.first;
                     std::ranges::copy(digests, &leaf.children[index]);
                     --open_reads_;
                     open_bytes_ -= run.extent.length;
                     read_more();
                   }));
}

proto::Answer Answerer::pack() const {
  proto::Answer answer;
  for (const store::DigestPage& page : std::span(pages_).first(begun_pages_)) {
    std::size_t count = kSumsInPage;
    while (count > 1 && page.children[count - 2] == page.children.back()) --count;
    auto& digests = *answer.add_pages()->mutable_digests();
    digests.Resize(static_cast<int>(count), 0);
    std::ranges::transform(std::span(page.children).first(count), digests.begin(), &Sum::bits);
  }
  return answer;
}

// In a turn of its own, since the copy's calls may end at once.
void Answerer::finish(Result<proto::Answer> answer) {
  lifetime_.renew();
  reading_time_->cancel();
  pages_.clear();
  loop_.post(lifetime_.guard([done = std::exchange(done_, {}),
                              answer = std::move(answer)]() mutable { done(std::move(answer)); }));
}

}  // namespace tidemark::compare
