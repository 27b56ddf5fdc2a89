#include "fake/file_tree.h"

#include <algorithm>
#include <cerrno>
#include <system_error>

namespace tidemark::fake {
namespace {

std::vector<std::string> split(const std::string& path) {
  std::vector<std::string> parts;
  for (std::size_t start = 0; start < path.size();) {
    const std::size_t end = std::min(path.find('/', start), path.size());
    std::string part = path.substr(start, end - start);
    if (!part.empty() && part != ".") parts.push_back(std::move(part));
    start = end + 1;
  }
  return parts;
}

Result<std::shared_ptr<Inode>> walk(std::shared_ptr<Inode> inode,
                                    std::span<const std::string> parts, const std::string& path) {
  for (const std::string& part : parts) {
    if (!inode->is_folder) return disk_error(ENOTDIR, path);
    const auto entry = inode->entries.find(part);
    if (entry == inode->entries.end()) return disk_error(ENOENT, path);
    inode = entry->second;
  }
  return inode;
}

std::shared_ptr<Inode> new_folder() {
  auto folder = std::make_shared<Inode>();
  folder->is_folder = true;
  return folder;
}

std::shared_ptr<Inode> copy_as_synced(const Inode& inode) {
  auto copy = std::make_shared<Inode>(inode);
  copy->content.settle();
  for (auto& [name, child] : copy->entries) child = copy_as_synced(*child);
  copy->synced_entries = copy->entries;
  return copy;
}

void visit_files(Inode& inode, std::string& path,
                 const std::function<void(const std::string&, SparseFile&)>& visit) {
  if (!inode.is_folder) visit(path, inode.content);
  const std::size_t length = path.size();
  for (const auto& [name, child] : inode.entries) {
    visit_files(*child, path.append("/").append(name), visit);
    path.resize(length);
  }
}

void revert_to_synced(Inode& inode, Random& random, double keep_chance) {
  inode.content.lose_unsynced(random, keep_chance);
  inode.entries = inode.synced_entries;
  for (const auto& [name, child] : inode.entries) revert_to_synced(*child, random, keep_chance);
}

}  // namespace

std::unexpected<Error> disk_error(int code, const std::string& path) {
  return std::unexpected(
      Error{fmt::format("{}: {}", path, std::generic_category().message(code)), code});
}

FileTree::FileTree() : root_(new_folder()) {}

FileTree FileTree::synced_copy() const {
  FileTree copy;
  copy.root_ = copy_as_synced(*root_);
  return copy;
}

Result<std::shared_ptr<Inode>> FileTree::find(const std::string& path) const {
  return walk(root_, split(path), path);
}

Result<std::shared_ptr<Inode>> FileTree::find_folder(const std::string& path) const {
  auto inode = find(path);
  if (inode && !(*inode)->is_folder) return disk_error(ENOTDIR, path);
  return inode;
}

void FileTree::for_each_file(
    const std::function<void(const std::string&, SparseFile&)>& visit) const {
  std::string path;
  visit_files(*root_, path, visit);
}

Result<FileTree::Name> FileTree::name_of(const std::string& path) const {
  const std::vector<std::string> parts = split(path);
  if (parts.empty()) return disk_error(EINVAL, path);
  const auto folder = walk(root_, std::span(parts).first(parts.size() - 1), path);
  TRY(folder);
  if (!(*folder)->is_folder) return disk_error(ENOTDIR, path);
  return Name{*folder, parts.back()};
}

void FileTree::Change::apply_to(Inode::Entries Inode::* entries) const {
  if (from.folder) ((*from.folder).*entries).erase(from.leaf);
  if (to.folder) ((*to.folder).*entries)[to.leaf] = inode;
}

void FileTree::change(Change change) {
  change.apply_to(&Inode::entries);
  unsynced_.push_back(std::move(change));
}

void FileTree::make_durable(const std::function<bool(const Name&)>& is_wanted) {
  // Earlier changes to the same names go too, or a power cut would replay them out of order.
  std::vector<Change> chosen;
  std::vector<Change> left;
  const auto is_needed = [&](const Name& name) {
    const auto uses_name = [&](const Change& later) {
      return later.from == name || later.to == name;
    };
    return name.folder && (is_wanted(name) || std::ranges::any_of(chosen, uses_name));
  };
  for (auto change = unsynced_.rbegin(); change != unsynced_.rend(); ++change) {
    (is_needed(change->from) || is_needed(change->to) ? chosen : left).push_back(*change);
  }
  for (; !chosen.empty(); chosen.pop_back()) chosen.back().apply_to(&Inode::synced_entries);
  unsynced_.assign(left.rbegin(), left.rend());
}

Result<std::shared_ptr<Inode>> FileTree::create_file(const std::string& path) {
  const auto name = name_of(path);
  TRY(name);
  auto file = std::make_shared<Inode>();
  change({{}, *name, file});
  return file;
}

Status FileTree::make_folders(const std::string& path) {
  std::shared_ptr<Inode> folder = root_;
  for (const std::string& part : split(path)) {
    const Name name{folder, part};
    if (!folder->entries.contains(part)) change({{}, name, new_folder()});
    make_durable([&](const Name& other) { return other == name; });
    folder = name.folder->entries.at(part);
    if (!folder->is_folder) return disk_error(ENOTDIR, path);
  }
  return {};
}

Status FileTree::rename(const std::string& from, const std::string& to) {
  const auto inode = find(from);
  const auto old_name = name_of(from);
  const auto new_name = name_of(to);
  TRY(inode);
  TRY(old_name);
  TRY(new_name);
  if (const auto replaced = find(to); replaced && *replaced != *inode) {
    if ((*replaced)->is_folder != (*inode)->is_folder) {
      return disk_error((*inode)->is_folder ? ENOTDIR : EISDIR, to);
    }
    if (!(*replaced)->entries.empty()) return disk_error(ENOTEMPTY, to);
  }
  change({*old_name, *new_name, *inode});
  return {};
}

void FileTree::remove(const std::string& path) {
  const auto inode = find(path);
  const auto name = name_of(path);
  if (!inode || !name) return;
  // One entry at a time, so that a power cut can leave a folder half removed.
  while (!(*inode)->entries.empty()) remove(path + "/" + (*inode)->entries.begin()->first);
  change({*name, {}, nullptr});
}

Status FileTree::sync_folder(const std::string& path) {
  const auto folder = find_folder(path);
  TRY(folder);
  make_durable([&](const Name& name) { return name.folder == *folder; });
  return {};
}

void FileTree::lose_unsynced(Random& random, double keep_chance) {
  for (const Change& change : unsynced_) {
    if (random.chance(keep_chance)) change.apply_to(&Inode::synced_entries);
  }
  unsynced_.clear();
  revert_to_synced(*root_, random, keep_chance);
  // A lost rename can leave one file under two names, which must not share later writes.
  root_ = copy_as_synced(*root_);
}

}  // namespace tidemark::fake
