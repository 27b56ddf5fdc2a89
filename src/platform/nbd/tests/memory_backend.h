// Exports in memory, whose answers can be held back as a stalled disk would.
#pragma once

#include <cerrno>
#include <map>
#include <optional>

#include "base/check.h"
#include "nbd/backend.h"

namespace tidemark::nbd {

class MemoryExport : public Export {
 public:
  explicit MemoryExport(std::size_t size) : content(size, '\0') {}

  std::uint64_t size() const override { return content.size(); }
  bool read_only() const override { return is_read_only; }
  std::uint32_t max_write_bytes() const override { return longest_write; }
  bool is_for_a_device() const override { return is_mapped; }

  void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) override {
    accept(offset, length, false);
    answer<Bytes>(std::move(done), content.substr(offset, length));
  }
  void write(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    accept(offset, data.size(), fua);
    CHECK((offset | data.size()) % 512 == 0);
    written_since_zeroing += data.size();
    data.copy(&content[offset], data.size());
    answer<void>(std::move(done), {});
  }
  void zero(std::uint64_t offset, std::uint64_t length, bool fua, Callback<Status> done) override {
    accept(offset, length, fua);
    CHECK((offset | length) % 512 == 0);
    ++zero_calls;
    written_since_zeroing = 0;
    content.replace(offset, length, length, '\0');
    answer<void>(std::move(done), {});
  }
  void flush(Callback<Status> done) override {
    ++durable_calls;
    answer<void>(std::move(done), {});
  }
  // Calls each 512 bytes of zeroes a hole.
  void block_status(std::uint64_t offset, std::uint64_t length,
                    Callback<Result<std::vector<Run>>> done) override {
    accept(offset, length, false);
    std::vector<Run> runs;
    for (ByteView rest = ByteView(content).substr(offset, length); !rest.empty();) {
      const ByteView sector = rest.substr(0, 512);
      const bool is_hole = sector.find_first_not_of('\0') == ByteView::npos;
      if (runs.empty() || runs.back().is_hole != is_hole) runs.push_back({0, is_hole});
      runs.back().length += sector.size();
      rest.remove_prefix(sector.size());
    }
    answer<std::vector<Run>>(std::move(done), std::move(runs));
  }

  std::shared_ptr<Bitmap> bitmap() override { return changes; }

  void end_stall() {
    stalled = false;
    for (auto& call : std::exchange(held, {})) call();
  }

  Bytes content;
  std::shared_ptr<Bitmap> changes;
  bool is_read_only = false;
  std::uint32_t longest_write = kMaxPayloadBytes;
  bool is_mapped = false;
  bool stalled = false;
  std::optional<Error> failure;
  Callback<> on_call;
  std::vector<Callback<>> held;
  int calls = 0;  // All but flushes.
  int zero_calls = 0;
  int durable_calls = 0;
  std::uint64_t written_since_zeroing = 0;

 private:
  void accept(std::uint64_t offset, std::uint64_t length, bool fua) {
    CHECK(length > 0 && offset < size() && length <= size() - offset);
    ++calls;
    if (fua) ++durable_calls;
    if (on_call) on_call();
  }

  template <typename T>
  void answer(Callback<Result<T>> done, Result<T> result) {
    if (failure) result = std::unexpected(*failure);
    if (!stalled) return done(std::move(result));
    held.emplace_back([done = std::move(done), result = std::move(result)]() mutable {
      done(std::move(result));
    });
  }
};

class MemoryCatalog : public Catalog {
 public:
  MemoryExport& add(const std::string& name, std::size_t size) {
    return *(exports_[name] = std::make_shared<MemoryExport>(size));
  }

  std::vector<std::string> names() const override {
    std::vector<std::string> names;
    names.reserve(exports_.size());
    for (const auto& entry : exports_) names.push_back(entry.first);
    return names;
  }
  Result<std::shared_ptr<Export>> open(const std::string& name) override {
    if (name == "standby") return fail("promote this site first");
    if (!exports_.contains(name)) return std::unexpected(Error{"no such volume", ENOENT});
    return exports_[name];
  }

 private:
  std::map<std::string, std::shared_ptr<MemoryExport>> exports_;
};

}  // namespace tidemark::nbd
