#include "undo/checked_scratch.h"

#include <xxhash.h>

#include <cerrno>
#include <deque>

namespace tidemark::undo {
namespace {

constexpr std::uint64_t kPageBytes = 4 * kKiB;

std::uint32_t sum_of(ByteView page) {
  return static_cast<std::uint32_t>(XXH3_64bits(page.data(), page.size()));
}

class CheckedScratch final : public env::File {
 public:
  explicit CheckedScratch(std::shared_ptr<env::File> file) : file_(std::move(file)) {}

  Status read(std::uint64_t offset, std::span<char> out) override {
    const std::uint64_t skip = offset % kPageBytes;
    Bytes pages = room_for(skip + out.size());
    TRY(read_pages(offset - skip, pages));
    pages.copy(out.data(), out.size(), skip);
    return {};
  }

  Status write(std::uint64_t offset, ByteView data) override {
    const std::uint64_t skip = offset % kPageBytes;
    const std::uint64_t begin = offset - skip;
    Bytes pages = room_for(skip + data.size());
    if (skip != 0) TRY(read_pages(begin, std::span(pages).first(kPageBytes)));
    if (skip + data.size() != pages.size()) {
      TRY(read_pages(begin + pages.size() - kPageBytes, std::span(pages).last(kPageBytes)));
    }
    pages.replace(skip, data.size(), data);
    sums_.resize(std::max<std::size_t>(sums_.size(), (begin + pages.size()) / kPageBytes));
    for (std::uint64_t at = 0; at < pages.size(); at += kPageBytes) {
      sums_[(begin + at) / kPageBytes] = sum_of(ByteView(pages).substr(at, kPageBytes));
    }
    return file_->write(offset, data);
  }

  bool read_cached(std::uint64_t /*offset*/, std::span<char> /*out*/) override { return false; }
  Status zero(env::Range range) override { return file_->zero(range); }
  Status allocate(env::Range range) override { return file_->allocate(range); }
  Status resize(std::uint64_t size) override { return file_->resize(size); }
  Result<std::uint64_t> size() override { return file_->size(); }
  Result<std::string> identity() override { return file_->identity(); }
  Result<std::optional<env::Range>> next_data(std::uint64_t offset) override {
    return file_->next_data(offset);
  }
  void start_writeback() override { file_->start_writeback(); }
  Status sync() override { return file_->sync(); }

 private:
  static Bytes room_for(std::uint64_t bytes) {
    Bytes pages(bytes + -bytes % kPageBytes, '\0');
    return pages;
  }

  Status read_pages(std::uint64_t begin, std::span<char> pages) {
    TRY(file_->read(begin, pages));
    for (std::uint64_t at = 0; at < pages.size(); at += kPageBytes) {
      const std::uint64_t page = (begin + at) / kPageBytes;
      if (page < sums_.size() && sums_[page] != sum_of({&pages[at], kPageBytes})) {
        return std::unexpected(Error{"the disk has lost what a view wrote to it", EIO});
      }
    }
    return {};
  }

  std::shared_ptr<env::File> file_;
  std::deque<std::uint32_t> sums_;
};

}  // namespace

std::shared_ptr<env::File> checked_scratch(std::shared_ptr<env::File> file) {
  return std::make_shared<CheckedScratch>(std::move(file));
}

}  // namespace tidemark::undo
