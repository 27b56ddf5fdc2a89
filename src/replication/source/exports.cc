#include "source/exports.h"

#include <cerrno>

#include "store/block.h"

namespace tidemark::source {
namespace {

class ReadOnlyExport : public ForwardingExport {
 public:
  ReadOnlyExport(std::shared_ptr<nbd::Export> inner, std::string reason)
      : ForwardingExport(std::move(inner)),
        refusal_(std::unexpected(Error{std::move(reason), EPERM})) {}

  bool read_only() const override { return true; }
  void write(std::uint64_t, ByteView, bool, Callback<Status> done) override { done(refusal_); }
  void write_lent(std::uint64_t, ByteView, bool, Callback<Status> done) override { done(refusal_); }
  void zero(std::uint64_t, std::uint64_t, bool, Callback<Status> done) override { done(refusal_); }
  void flush(Callback<Status> done) override { done({}); }

 private:
  Status refusal_;
};

class ShortExport : public ForwardingExport {
 public:
  ShortExport(std::shared_ptr<nbd::Export> inner, std::uint64_t size)
      : ForwardingExport(std::move(inner)), size_(size) {}

  std::uint64_t size() const override { return size_; }

 private:
  std::uint64_t size_;
};

class UnmarkedExport : public ForwardingExport {
 public:
  UnmarkedExport(std::shared_ptr<nbd::Export> inner, VolumeId volume)
      : ForwardingExport(std::move(inner)), volume_(volume) {}

  void write(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    const Status allowed = check_clients_data(volume_, offset, data);
    allowed ? inner().write(offset, data, fua, std::move(done)) : done(allowed);
  }

 private:
  VolumeId volume_;
};

}  // namespace

Status check_clients_data(VolumeId volume, std::uint64_t offset, ByteView data) {
  const auto block = store::find_mark(volume, offset, data);
  if (!block) return {};
  return std::unexpected(Error{
      fmt::format("the data for the block at offset {} holds that block's mark for lost bytes",
                  *block),
      EINVAL});
}

std::shared_ptr<nbd::Export> without_marks(std::shared_ptr<nbd::Export> inner, VolumeId volume) {
  return std::make_shared<UnmarkedExport>(std::move(inner), volume);
}

std::shared_ptr<nbd::Export> read_only(std::shared_ptr<nbd::Export> inner, std::string reason) {
  return std::make_shared<ReadOnlyExport>(std::move(inner), std::move(reason));
}

std::shared_ptr<nbd::Export> cut_to(std::shared_ptr<nbd::Export> inner, std::uint64_t size) {
  if (inner->size() <= size) return inner;
  return std::make_shared<ShortExport>(std::move(inner), size);
}

}  // namespace tidemark::source
