#include "store/roll_call.h"

#include <xxhash.h>

#include "base/rules.h"

namespace tidemark::store {
namespace {

constexpr const char* kMarkPrefix = "trust-volume-";

}  // namespace

Result<RollCall> RollCall::begin(env::Env env, const std::string& folder,
                                 const pb::Superblock& superblock) {
  RollCall call(env, folder);
  for (const pb::Volume& volume : superblock.volumes()) {
    call.known_[volume.name()] = volume;
    if (volume.identity() != 0) call.owners_[volume.identity()] = volume.name();
  }
  const auto names = env.disk.list(folder);
  TRY(names);
  for (const std::string& name : *names) {
    if (name.starts_with(kMarkPrefix)) call.marks_.insert(name);
  }
  return call;
}

const pb::Volume* RollCall::known(const std::string& name) const {
  const auto found = known_.find(name);
  return found == known_.end() ? nullptr : &found->second;
}

Result<std::uint64_t> RollCall::check(const VolumeSpec& spec, const std::string& path,
                                      env::File& file) const {
  const Result<std::string> words = file.identity();
  TRY(words);
  const std::uint64_t identity = words->empty() ? 0 : XXH3_64bits(words->data(), words->size());
  if (identity == 0) {
    env_.log.warn("{} has no serial number: a swap with another such device would not be noticed",
                  path);
  }
  const pb::Volume* before = known(spec.name);
  const std::string mark = kMarkPrefix + spec.name;
  if (before == nullptr || before->identity() == identity || marks_.contains(mark) ||
      !rule_holds("know-a-volume-by-its-file")) {
    return identity;
  }
  if (const auto owner = owners_.find(identity); owner != owners_.end()) {
    return fail(
        "volume {} is to be {}, but that holds volume {}: give each its own path back, and restart "
        "the node",
        spec.name, path, owner->second);
  }
  // A file in the store's folder is copied along with the superblock.
  if (spec.path.empty() && before->path().empty()) return identity;
  return fail(
      "{} is not the file or device that volume {} had (it is now {}): put the right one there and "
      "restart the node. If you copied the volume to it, first make the empty file {}/{}",
      path, spec.name, words->empty() ? "one with no serial number" : *words, folder_, mark);
}

Status RollCall::end() const {
  for (const std::string& mark : marks_) TRY(env_.disk.remove(folder_ + "/" + mark));
  return marks_.empty() ? Status{} : env_.disk.sync_folder(folder_);
}

}  // namespace tidemark::store
