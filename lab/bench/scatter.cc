#include "bench/scatter.h"

#include <libnbd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <random>

namespace tidemark::bench {
namespace {

using Block = std::array<std::uint64_t, Scatter::kBlockBytes / sizeof(std::uint64_t)>;

constexpr std::uint64_t kWritesPerSample = 1000;

Block content_of(std::uint64_t write) {
  Block block;
  std::ranges::generate(block, std::mt19937_64(write));
  return block;
}

bool has_data(std::uint64_t write) { return write % Scatter::kWritesPerData == 0; }
bool is_sample(std::uint64_t write) { return write % kWritesPerSample == 1; }

// Every step is one-to-one on numbers of `bits` bits.
std::uint64_t shuffle(std::uint64_t number, int bits) {
  for (int round = 0; round < 3; ++round) {
    number = (number * 0x9e37'79b9'7f4a'7c15 + 1) & ((std::uint64_t{1} << bits) - 1);
    number ^= number >> (bits / 2 + 1);
  }
  return number;
}

}  // namespace

Result<Scatter> Scatter::connect(const workload::Exports& exports, std::uint64_t writes) {
  Scatter scatter;
  scatter.writes_ = writes;
  for (const workload::Export& volume : exports) {
    nbd_handle* handle = scatter.volumes_.emplace_back(workload::make_nbd_handle()).get();
    if (nbd_connect_uri(handle, volume.uri.c_str()) < 0) return workload::nbd_failure(volume.uri);
    scatter.blocks_ = static_cast<std::uint64_t>(nbd_get_size(handle)) / kBlockBytes;
  }
  if (writes > scatter.blocks_ * exports.size()) {
    return fail("the volumes have fewer than {} blocks", writes);
  }
  return scatter;
}

// Each turn of the volumes begins one further on, so that all get some of the data.
nbd_handle* Scatter::volume_of(std::uint64_t write) const {
  return volumes_[(write + write / volumes_.size()) % volumes_.size()].get();
}

std::uint64_t Scatter::offset_of(std::uint64_t write) const {
  std::uint64_t block = write / volumes_.size();
  do {
    block = shuffle(block, static_cast<int>(std::bit_width(blocks_)));
  } while (block >= blocks_);
  return block * kBlockBytes;
}

Status Scatter::prepare() {
  for (std::uint64_t write = 0; write < writes_; ++write) {
    if (!is_sample(write)) continue;
    const Block block = content_of(write);
    if (nbd_pwrite(volume_of(write), block.data(), kBlockBytes, offset_of(write), 0) < 0) {
      return workload::nbd_failure("a write failed");
    }
  }
  return {};
}

Status Scatter::write_batch(std::uint64_t first) {
  std::deque<Block> blocks;  // Must outlive their requests.
  std::vector<std::pair<nbd_handle*, std::int64_t>> requests;
  for (auto write = first; write < std::min(first + kBatchWrites, writes_); ++write) {
    nbd_handle* volume = volume_of(write);
    const auto cookie = has_data(write)
                            ? nbd_aio_pwrite(volume, blocks.emplace_back(content_of(write)).data(),
                                             kBlockBytes, offset_of(write), {}, 0)
                            : nbd_aio_zero(volume, kBlockBytes, offset_of(write), {}, 0);
    if (cookie < 0) return workload::nbd_failure("a write could not be sent");
    requests.emplace_back(volume, cookie);
  }
  for (const auto& [volume, cookie] : requests) {
    if (!workload::await_command(volume, cookie)) return workload::nbd_failure("a write failed");
  }
  return {};
}

Result<std::uint64_t> Scatter::verify() {
  std::uint64_t verified = 0;
  for (std::uint64_t write = 0; write < writes_; ++write) {
    if (!has_data(write) && !is_sample(write)) continue;
    Block block;
    if (nbd_pread(volume_of(write), block.data(), kBlockBytes, offset_of(write), 0) < 0) {
      return workload::nbd_failure("a read failed");
    }
    if (block != (has_data(write) ? content_of(write) : Block{})) {
      return fail("the image is WRONG: it lacks write {}, at offset {}", write, offset_of(write));
    }
    ++verified;
  }
  return verified;
}

}  // namespace tidemark::bench
