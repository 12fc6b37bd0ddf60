mkdir recipe
printf '%s\n' 'FROM scratch' 'COPY Dockerfile /' > recipe/Dockerfile
forklog build recipe --name old
forklog create old --label role=sound
forklog run "$(forklog create old --label role=harmed)" -- touch new
