# Bash completion for latecomer. It reads the program's own --help, so it cannot go out of date.
# In zsh, run `autoload -U bashcompinit && bashcompinit` before sourcing it.

_latecomer() {
  local word=${COMP_WORDS[COMP_CWORD]} previous=${COMP_WORDS[COMP_CWORD - 1]} help choices
  if ((COMP_CWORD == 1)); then
    choices=$("${COMP_WORDS[0]}" --help | sed -n '/^Subcommands:/,$s/^  \([a-z]\+\).*/\1/p')
  elif [[ " ${COMP_WORDS[*]:0:COMP_CWORD} " != *" -- "* ]]; then
    help=$("${COMP_WORDS[0]}" "${COMP_WORDS[1]}" --help 2>/dev/null)
    if [[ $word == -* ]]; then
      choices=$(sed -n 's/^ \+\(-.,\)\?\(--[a-z0-9-]\+\).*/\2/p' <<<"$help")
    elif [[ $previous =~ ^--[a-z0-9-]+$ ]]; then
      choices=$(sed -n "s/^ \+\(-.,\)\?$previous [^ ]*{\([^}]*\)}.*/\2/p" <<<"$help" | tr , ' ')
    fi
  fi
  # shellcheck disable=SC2207
  COMPREPLY=($(compgen -W "$choices" -- "$word"))
}

complete -o default -F _latecomer latecomer
