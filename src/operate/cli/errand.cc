#include "cli/errand.h"

#include <fmt/ranges.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <filesystem>
#include <random>

#include "access/canvass.h"
#include "cli/output.h"
#include "config/load.h"
#include "os/disk.h"
#include "os/gate.h"
#include "pki/named_key.h"

namespace tidemark::cli {
namespace {

constexpr std::size_t kWitnesses = 3;  // Of the outcome. They tell the other nodes.

struct Errand {
  std::string words;
  std::optional<access::proto::Errand> order;
  std::map<std::string, config::Node> heard_by;
  std::vector<std::string> latest;  // Of those, the last to answer first.
};

Errand& errand() {
  static Errand the_one;
  return the_one;
}

bool only_reads(const std::string& command) {
  static const std::set<std::string> kCommands{"status",       "exports",       "config",
                                               "log",          "snapshot list", "snapshot exports",
                                               "drill status", "drill exports"};
  return kCommands.contains(command);
}

Status check_role(const pki::Subject& key, const std::string& command) {
  const bool is_for_backups = command == "snapshot create" || command == "snapshot delete";
  const bool is_guest = key.role == pki::Role::kViewer || key.role == pki::Role::kBackup;
  if (!is_guest || only_reads(command) || (is_for_backups && key.role == pki::Role::kBackup)) {
    return {};
  }
  return fail("the key of {} has the role {}, and `{}` needs {}", key.name,
              pki::role_name(key.role), command,
              is_for_backups ? "operator or backup" : "operator");
}

access::proto::Errand describe_order() {
  access::proto::Errand order;
  std::random_device random;
  order.set_id(std::uniform_int_distribution<std::uint64_t>()(random));
  order.set_unix_ms(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  order.set_words(errand().words.substr(0, kKiB));
  order.set_login(login_and_machine().substr(0, 100));
  return order;
}

// It can only try: the order has had its effect, whatever happens here.
void tell_outcome(config::Config config, const std::string& identity, std::string_view outcome,
                  const Status& status) {
  errand().order->set_outcome(std::string(outcome));
  if (!status) errand().order->set_error(status.error().message.substr(0, kKiB));
  std::vector<std::string> nodes = errand().latest;
  if (nodes.empty()) return;
  nodes.resize(std::min(nodes.size(), kWitnesses));
  config.nodes = errand().heard_by;
  config.nodes.erase(identity);
  const auto runtime = os::Runtime::create(config, identity);
  if (!runtime) return;
  (*runtime)->gate().set_errand(errand().order->SerializeAsString(), {});
  std::optional<access::Canvass> canvass;
  os::await<access::Canvass::Answers>(**runtime, [&](auto done) {
    canvass.emplace((*runtime)->loop(), (*runtime)->network(), nodes, access::proto::Request(),
                    access::Canvass::Terms{.patience = 5s, .after_the_first = 20ms}, done);
  });
}

void note_witness(const config::Node& node) {
  errand().heard_by[node.name] = node;
  std::erase(errand().latest, node.name);
  errand().latest.insert(errand().latest.begin(), node.name);
}

}  // namespace

void note_command_line(std::span<char*> words) {
  std::vector<std::string_view> kept;
  for (std::size_t i = 1; i < words.size(); ++i) {
    const std::string_view word = words[i];
    if (word == "--config") {
      ++i;
    } else if (!word.starts_with("--config=")) {
      kept.push_back(word);
    }
  }
  errand().words = fmt::to_string(fmt::join(kept, " "));
}

std::string login_and_machine() {
  const char* before_sudo = secure_getenv("SUDO_USER");
  const char* login = before_sudo != nullptr ? before_sudo : secure_getenv("LOGNAME");
  utsname machine{};
  uname(&machine);
  const std::string user = login != nullptr ? login : fmt::format("uid {}", getuid());
  return fmt::format("{:?} on {:?}", user, std::string_view(machine.nodename));
}

std::string named_key_or(const std::string& identity, const std::string& tls_dir) {
  auto files = os::Disk().list(tls_dir).value_or(std::vector<std::string>{});
  if (identity != Invocation{}.identity || std::ranges::count(files, identity + ".key") > 0) {
    return identity;
  }
  std::ranges::sort(files);
  for (const std::filesystem::path file : files) {
    if (file.extension() == ".key" && pki::is_named_in(tls_dir, file.stem())) return file.stem();
  }
  return identity;
}

Status run_errand(const std::string& command, Invocation invocation,
                  const std::function<Status(const Invocation&)>& run) {
  const auto file = config::load_config(invocation.config_path);
  if (!file) return run(invocation);  // Which says what is wrong.
  invocation.identity = named_key_or(invocation.identity, file->tls_dir);
  const auto key = pki::subject_in(file->tls_dir, invocation.identity);
  if (!key || only_reads(command)) return run(invocation);
  errand().order = describe_order();
  if (Status allowed = check_role(*key, command); !allowed) {
    for (const std::string& node : file->nodes_of(invocation.site)) {
      note_witness(file->nodes.at(node));
    }
    tell_outcome(*file, invocation.identity, "refused", allowed);
    return allowed;
  }
  Status status = run(invocation);
  std::fflush(stdout);
  tell_outcome(*file, invocation.identity, name_of_outcome(status), status);
  return status;
}

void carry_errand(os::Gate& gate) {
  if (errand().order) gate.set_errand(errand().order->SerializeAsString(), note_witness);
}

}  // namespace tidemark::cli
