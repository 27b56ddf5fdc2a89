#include "simulator/image.h"

#include <xxhash.h>

#include <cstring>

#include "base/zeroes.h"

namespace tidemark::simulator {
namespace {
constexpr std::uint64_t kBlockBytes = 4 * kKiB;
}

Fingerprint fingerprint_of(const Image& image) { return fingerprint_of(image, {0, image.size()}); }

Fingerprint fingerprint_of(const Image& image, env::Range range) {
  Fingerprint sum = 0;
  const std::uint64_t end = range.offset + range.length;
  for (std::uint64_t at = range.offset / kBlockBytes * kBlockBytes; at < end; at += kBlockBytes) {
    const ByteView block = ByteView(image).substr(at, kBlockBytes);
    if (is_zeroes(block)) continue;
    sum += fake::Random(XXH3_64bits(block.data(), block.size()) + at).next();
  }
  return sum;
}

bool touches(const Holes& holes, env::Range range) {
  const auto first = holes.lower_bound(range.offset - range.offset % kBlockBytes);
  return first != holes.end() && *first < range.offset + range.length;
}

Image zeroed_image(const Part& part) {
  std::uint64_t size = 0;
  for (const config::Volume& volume : part.volumes) size += volume.size;
  return Image(size, '\0');
}

std::optional<env::Range> place_of(const Part& part, VolumeId volume) {
  std::uint64_t offset = 0;
  for (const config::Volume& candidate : part.volumes) {
    if (volume_id(candidate.name) == volume) return env::Range{offset, candidate.size};
    offset += candidate.size;
  }
  return std::nullopt;
}

std::pair<const config::Volume*, std::uint64_t> volume_at(const Part& part, std::uint64_t offset) {
  const config::Volume* volume = &part.volumes.front();
  for (; volume != &part.volumes.back() && offset >= volume->size; ++volume) offset -= volume->size;
  return {volume, offset};
}

Bytes fresh_bytes(fake::Random& random, std::uint64_t length) {
  const std::uint64_t repeat = random.one_of({1, 32});
  fake::Random source(random.next());
  Bytes bytes(length + sizeof(std::uint64_t), '\0');
  std::uint64_t word = 0;
  for (std::uint64_t index = 0; index * sizeof word < length; ++index) {
    if ((index & (repeat - 1)) == 0) word = source.next();
    std::memcpy(&bytes[index * sizeof word], &word, sizeof word);
  }
  bytes.resize(length);
  return bytes;
}

}  // namespace tidemark::simulator
