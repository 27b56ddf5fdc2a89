#include "node/new_disk.h"

#include <cerrno>

#include "env/whole_file.h"

namespace tidemark::node {
namespace {

constexpr Nanos kInterval = 500ms;

}  // namespace

NewDisk::NewDisk(env::Env env, const std::string& data_dir, bool is_empty,
                 std::function<bool()> has_heard_the_source)
    : env_(env),
      path_(data_dir + "/new-disk"),
      has_heard_the_source_(std::move(has_heard_the_source)),
      timer_(env.loop.timer([this] { look(); })) {
  const auto file = env.disk.open(path_, env::OpenMode::kExisting);
  is_new_ = is_empty || file || file.error().code != ENOENT;
  // A disk that takes no file takes nothing else, and so is still empty at the next start.
  if (is_empty && !file) std::ignore = env::replace_file(env.disk, path_, "");
  if (is_new_) timer_->set(kInterval);
}

void NewDisk::look() {
  if (!has_heard_the_source_()) return timer_->set(kInterval);
  is_new_ = false;
  worker_ = env_.loop.worker("new-disk", env::Priority::kBackground);
  worker_->compute([&disk = env_.disk, path = path_] { return disk.remove(path); },
                   [this](const Status&) { worker_.reset(); });
}

}  // namespace tidemark::node
