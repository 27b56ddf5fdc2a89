// Exports that stand in front of another.
#pragma once

#include <memory>

#include "base/ids.h"
#include "nbd/backend.h"

namespace tidemark::source {

class ForwardingExport : public nbd::Export {
 public:
  explicit ForwardingExport(std::shared_ptr<nbd::Export> inner) : inner_(std::move(inner)) {}

  std::uint64_t size() const override { return inner_->size(); }
  bool read_only() const override { return inner_->read_only(); }
  std::uint32_t max_write_bytes() const override { return inner_->max_write_bytes(); }
  void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) override {
    inner_->read(offset, length, std::move(done));
  }
  void write(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    inner_->write(offset, data, fua, std::move(done));
  }
  void write_lent(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    inner_->write_lent(offset, data, fua, std::move(done));
  }
  void zero(std::uint64_t offset, std::uint64_t length, bool fua, Callback<Status> done) override {
    inner_->zero(offset, length, fua, std::move(done));
  }
  void as_one(Callback<> changes) override { inner_->as_one(std::move(changes)); }
  void flush(Callback<Status> done) override { inner_->flush(std::move(done)); }
  void block_status(std::uint64_t offset, std::uint64_t length,
                    Callback<Result<std::vector<nbd::Run>>> done) override {
    inner_->block_status(offset, length, std::move(done));
  }
  std::shared_ptr<nbd::Bitmap> bitmap() override { return inner_->bitmap(); }

 protected:
  nbd::Export& inner() const { return *inner_; }
  void forward_to(std::shared_ptr<nbd::Export> inner) { inner_ = std::move(inner); }

 private:
  std::shared_ptr<nbd::Export> inner_;
};

// Writes fail with `reason`.
std::shared_ptr<nbd::Export> read_only(std::shared_ptr<nbd::Export> inner, std::string reason);
// For clients. A write that holds a cell of a mark fails, as it would make its block read as lost.
// A lent one is checked by the front end, a little at a time.
Status check_clients_data(VolumeId volume, std::uint64_t offset, ByteView data);
std::shared_ptr<nbd::Export> without_marks(std::shared_ptr<nbd::Export> inner, VolumeId volume);
// Only the first `size` bytes.
std::shared_ptr<nbd::Export> cut_to(std::shared_ptr<nbd::Export> inner, std::uint64_t size);

}  // namespace tidemark::source
