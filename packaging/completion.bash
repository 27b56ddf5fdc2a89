# Completion for tidemark and tidemark-lab. The words come from the program's own help.
# shellcheck shell=bash

_tidemark() {
  local word command=("$1") current=$2 choices
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ $word == -* ]] && break
    command+=("$word")
  done
  if [[ $current == -* ]]; then
    choices=$("${command[@]}" --help 2>/dev/null | sed -En 's/^  (-.,)?(--[a-z0-9-]+).*/\2/p')
  else
    choices=$("${command[@]}" --help 2>/dev/null |
      sed -En '/^Subcommands:/,/^$/ s/^  ([a-z][a-z-]*).*/\1/p')
  fi
  mapfile -t COMPREPLY < <(compgen -W "$choices" -- "$current")
}

complete -o default -F _tidemark tidemark tidemark-lab
