# Makes random changes to the repository in the current directory: `start SEED`, and later `work SEED`.
# A step may fail, as when a name is taken, and that is one more state for a patch to get right.

dirs=(. a a/deep b c) names=(f g.txt h.log i.bat j.c)
pick() { local -n list=$1; printf -v "$2" %s "${list[RANDOM % ${#list[@]}]}"; }
text() {
    case $((RANDOM % 5)) in
        0) printf 'one\r\n%s\r\nthree\r\n' $RANDOM ;;
        1) printf '\0%s\r\n' $RANDOM ;;
        2) printf '$Id: x $\n\xe9 %s' $RANDOM ;;
        *) printf 'one\n%s\nthree\n' $RANDOM ;;
    esac
}
write() { mkdir -p "$dir"; rm -rf "$path"; text > "$path"; }
nested() { git init -q --object-format="$(git rev-parse --show-object-format)" "$1" && (cd "$1" && text > f && git add f && git commit -qm inner); }

start() {
    RANDOM=$1
    local formats=(sha1 sha1 sha256) rules=('' '' '* text=auto' '*.bat eol=crlf' $'*.txt text\n*.c ident')
    pick formats format; git init -q --object-format=$format
    pick rules rule; echo "$rule" > .gitattributes; echo '*.log' > .gitignore
    for _ in {1..14}; do pick dirs dir; pick names name; path=$dir/$name; write; done
    ((RANDOM % 2)) && nested module
    git add -A; git add -f a; git commit -qm first
    ((RANDOM % 5)) || git sparse-checkout set --cone a c
    ((RANDOM % 8)) || git config core.autocrlf input
}

work() {
    RANDOM=$1
    for _ in {1..7}; do
        pick dirs dir; pick names name; path=$dir/$name
        case $((RANDOM % 26)) in
            0) rm -rf "$path" ;;
            1) chmod +x "$path" ;;
            2) rm -rf "$path"; ln -s there "$path" ;;
            3) mv "$dir" moved ;;
            4) echo "$name" >> "$dir/.gitignore" ;;
            5) : > .gitignore ;;
            6) echo "${dir#.}/" >> .git/info/exclude ;;
            7) git add -f "$path" ;;
            8) git rm -q --cached "$path"; echo "$name" >> .gitignore ;;
            9) git add -A; git commit -qm more ;;
            10) git update-index --assume-unchanged "$path"; write ;;
            11) git update-index --skip-worktree "$path" && ! git config core.sparseCheckout && write ;;
            12) git sparse-checkout set --cone "${dirs[1 + RANDOM % 4]}" ;;
            13) git sparse-checkout set --cone --sparse-index "${dirs[1 + RANDOM % 4]}" ;;
            14) git sparse-checkout disable ;;
            15) git worktree add -q "$dir/linked" ;;
            16) nested "$dir/inner" ;;
            17) text > module/f; ((RANDOM % 2)) && git -C module commit -qam more ;;
            18) git submodule absorbgitdirs; git -C module commit -q --allow-empty -m more ;;
            19) rm -rf module ;;
            20) git config core.fileMode false; chmod +x "$path" ;;
            *) write ;;
        esac
    done
}

"$@" &> /dev/null
exit 0
