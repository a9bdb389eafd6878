# shellcheck shell=bash
# Installs pinned tools under the target directory and puts them first on PATH. The other scripts source it.

target_directory="${CARGO_TARGET_DIR:-$PWD/target}"
# shellcheck disable=SC2034
format_5_commit=a85dfd4a110364c3353de5b78255972820c41fa6
# shellcheck disable=SC2034
format_4_commit=fad6f5ef3d814c7c86705ce5fe8a0fc4502a19f2
# shellcheck disable=SC2034
format_3_commit=c140838f15ccf9970ccb2f1dafc9d4a9ce1d4157

# With PREPARE_ONLY set, a script ends here. Before this call it must start no server and leave target/debug alone.
exit_if_preparing() {
  [ -z "${PREPARE_ONLY:-}" ] || exit 0
}

# .ci/run prepares several scripts at once, and they share their installers. run_locked LOCK_NAME COMMAND...
run_locked() {
  mkdir -p "$target_directory"
  { flock 9; "${@:2}"; } 9>"$target_directory/$1.lock"
}

run_apt_get() {
  local command=(apt-get --quiet=2)
  [ "$(id -u)" = 0 ] || command=(sudo "${command[@]}")
  run_locked apt "${command[@]}" "$@"
}

activate_python_environment() {
  python3 -m venv "$target_directory/python"
  # shellcheck source=/dev/null
  source "$target_directory/python/bin/activate"
}

# Takes the versions from .ci/requirements.txt. install_python_tools PIP_ARGUMENT...
install_python_tools() {
  run_locked python activate_python_environment
  export PIP_QUIET=1 PIP_DISABLE_PIP_VERSION_CHECK=1
  run_locked python pip install --constraint .ci/requirements.txt "$@"
}

# Needs micromamba. Each list of packages has its own directory. install_conda_tools NAME=VERSION...
install_conda_tools() {
  local prefix
  prefix="$target_directory/conda/$(tr ' =' _- <<<"$*")"
  if [ ! -e "$prefix/.installed" ]; then
    rm -rf "$prefix"
    run_locked conda micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$@"
    touch "$prefix/.installed"
  fi
  PATH="$prefix/bin:$PATH"
}

# Runs no install scripts. install_npm_tool NAME@VERSION
install_npm_tool() {
  local prefix="$target_directory/npm/$1"
  if [ ! -e "$prefix/.installed" ]; then
    npm install --silent --ignore-scripts --no-audit --no-fund --prefix "$prefix" "$1"
    touch "$prefix/.installed"
  fi
  PATH="$prefix/node_modules/.bin:$PATH"
}

# Prints the path of the binary of an earlier commit. All of them share their compiled dependencies. build_release COMMIT
build_release() {
  local directory="$target_directory/releases/$1"
  if [ ! -e "$directory/slotdb" ]; then
    mkdir -p "$directory"
    git archive "$1" | tar -x --touch -C "$directory"
    CARGO_TARGET_DIR="$target_directory/releases/target" cargo build --locked --quiet --manifest-path "$directory/Cargo.toml" &&
      cp "$target_directory/releases/target/debug/slotdb" "$directory/slotdb" || return
  fi
  echo "$directory/slotdb"
}
