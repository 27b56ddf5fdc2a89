#include "setup/key_file.h"

#include <xxhash.h>

#include <cerrno>
#include <cstring>

#include "env/whole_file.h"

namespace tidemark::setup {
namespace {

using store::MarkKey;

constexpr std::uint64_t kMostFileBytes = 64 * kKiB;

template <typename Word>
Bytes bytes_of(Word word) {
  return {reinterpret_cast<const char*>(&word), sizeof word};
}

Bytes sum_of(ByteView bytes) { return bytes_of(XXH3_64bits(bytes.data(), bytes.size())); }

struct Stored {
  MarkKeys keys;
  Bytes sound;
};

Stored parse(ByteView file) {
  Stored stored;
  for (std::size_t at = 0; at < file.size(); at += sizeof(MarkKey)) {
    if (file.substr(at, sizeof(MarkKey)) != sum_of(file.substr(0, at))) continue;
    stored.keys.merge(decode_keys(file.substr(0, at).substr(stored.sound.size())));
    stored.sound = file.substr(0, at + sizeof(MarkKey));
  }
  return stored;
}

}  // namespace

MarkKeys decode_keys(ByteView bytes) {
  MarkKeys keys;
  for (MarkKey key{}; bytes.size() >= sizeof key; bytes.remove_prefix(sizeof key)) {
    std::memcpy(&key, bytes.data(), sizeof key);
    keys.insert(key);
  }
  return keys;
}

Bytes encode(const MarkKeys& keys) {
  Bytes encoded;
  for (const MarkKey key : keys) encoded += bytes_of(key);
  return encoded;
}

Result<bool> KeyFile::load() {
  const auto content = env::read_file(disk_, path_, kMostFileBytes);
  TRY(content);
  sound_ = parse(*content).sound;
  return !sound_.empty() && sound_ == *content;
}

MarkKeys KeyFile::keys() const { return parse(sound_).keys; }

Status KeyFile::save(const MarkKeys& all) {
  Bytes content = encode(all);
  content += sum_of(content);
  if (const Status replaced = env::replace_file(disk_, path_, content); !replaced) {
    if (replaced.error().code != ENOSPC) return replaced;
    // The file has a block of the disk, and the rest of that is room for all further keys.
    const auto file = disk_.open(path_, env::OpenMode::kExisting);
    if (!file) return replaced;
    MarkKeys more = all;
    for (const MarkKey key : keys()) more.erase(key);
    content = sound_ + encode(more);
    content += sum_of(content);
    TRY((*file)->write(sound_.size(), ByteView(content).substr(sound_.size())));
    TRY((*file)->resize(content.size()));
    TRY((*file)->sync());
  }
  sound_ = std::move(content);
  return {};
}

}  // namespace tidemark::setup
