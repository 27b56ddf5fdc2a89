#include "dedup/scout.h"

#include "dedup/anchors.h"

namespace tidemark::dedup {
namespace {

constexpr std::size_t kSamples = 1U << 17;
constexpr int kThinningBits = 6;
constexpr std::uint64_t kBytesPerSample = 256U << kThinningBits;
// So the search goes on while 3% of a volume's bytes repeat.
constexpr std::uint64_t kCreditPerRepeatedByte = 32;
// A log earns its credit only when the checkpoint comes.
constexpr std::uint64_t kMostCredit = 2 * kGiB;

bool is_sample(const char* anchor) {
  std::uint64_t word = 0;
  std::memcpy(&word, anchor, sizeof word);
  return word * 0x9e3779b97f4a7c15 >> (64 - kThinningBits) == 0;
}

}  // namespace

bool Scout::look_at(VolumeId volume, ByteView data) {
  samples_.resize(kSamples);
  for_each_anchor(data, [&](std::size_t at) {
    if (!is_sample(&data[at])) return;
    const std::uint64_t hash = hash_anchor(&data[at]);
    const Sample sample{volume, static_cast<std::uint32_t>(hash >> 32) | 1U};
    const Sample earlier = std::exchange(samples_[hash % kSamples], sample);
    if (earlier.tag != sample.tag) return;
    credit(volume);
    if (earlier.volume != volume) credit(earlier.volume);
  });
  const auto left = credits_.find(volume);
  if (left == credits_.end()) return false;
  left->second -= std::min(left->second, data.size());
  if (left->second == 0) credits_.erase(left);
  return true;
}

void Scout::credit(VolumeId volume) {
  std::uint64_t& left = credits_[volume];
  left = std::min(left + kBytesPerSample * kCreditPerRepeatedByte, kMostCredit);
}

}  // namespace tidemark::dedup
