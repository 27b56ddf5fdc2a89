// The names on a simulated disk, and which changes to them a power cut may still undo.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "fake/sparse_file.h"

namespace tidemark::fake {

struct Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;
  bool is_folder = false;
  std::uint64_t number = 0;  // Of a file. A snapshot keeps it, as an image of a disk would.
  SparseFile content;
  Entries entries;
  Entries synced_entries;
};

// An error as the kernel would give it.
std::unexpected<Error> disk_error(int code, const std::string& path);

class FileTree {
 public:
  FileTree();
  FileTree(FileTree&&) = default;
  FileTree& operator=(FileTree&&) = default;

  // What reads would see now, all of it durable. The copy shares only unchanging pages.
  FileTree synced_copy() const;

  Result<std::shared_ptr<Inode>> find(const std::string& path) const;
  Result<std::shared_ptr<Inode>> find_folder(const std::string& path) const;
  // Visits files in order of path.
  void for_each_file(const std::function<void(const std::string&, SparseFile&)>& visit) const;

  Result<std::shared_ptr<Inode>> create_file(const std::string& path);
  Status make_folders(const std::string& path);
  Status rename(const std::string& from, const std::string& to);
  void remove(const std::string& path);
  Status sync_folder(const std::string& path);
  // Keeps each unsynced change, whole, with `keep_chance`; then does the same inside each file.
  void lose_unsynced(Random& random, double keep_chance);

 private:
  struct Name {
    std::shared_ptr<Inode> folder;  // Null: no name.
    std::string leaf;
    bool operator==(const Name&) const = default;
  };
  // A creation has no `from`, and a removal no `to`.
  struct Change {
    Name from;
    Name to;
    std::shared_ptr<Inode> inode;
    void apply_to(Inode::Entries Inode::* entries) const;
  };

  Result<Name> name_of(const std::string& path) const;
  void change(Change change);
  void make_durable(const std::function<bool(const Name&)>& is_wanted);

  std::shared_ptr<Inode> root_;
  std::vector<Change> unsynced_;
};

}  // namespace tidemark::fake
