#include "takeover/last_secret.h"

#include "env/whole_file.h"
#include "ship/voucher.h"

namespace tidemark::takeover {

LastSecret::LastSecret(env::Env env, const std::string& folder, const Bytes& secret,
                       Callback<> on_read)
    : disk_(env.disk),
      path_(folder + "/vouched"),
      sign_(fmt::format("{:016x}", ship::Notary(secret, 0).mandate())),
      worker_(env.loop.worker("vouched", env::Priority::kBackground)) {
  worker_->compute([&disk = disk_, path = path_] { return env::read_file(disk, path, kKiB); },
                   [this, on_read = std::move(on_read)](const Result<Bytes>& stored) mutable {
                     is_this_one_ = stored == sign_;
                     on_read();
                   });
}

void LastSecret::replace() {
  if (std::exchange(is_this_one_, true)) return;
  worker_->run([&disk = disk_, path = path_,
                sign = sign_] { std::ignore = env::replace_file(disk, path, sign); },
               {});
}

}  // namespace tidemark::takeover
