# syntax=docker/dockerfile:1
ARG IMAGE
ARG GLOBAL=outer
FROM ${IMAGE} AS first
ENV INHERITED=yes
CMD ["dropped"]

from first
ARG GLOBAL
ARG GIVEN=default
ARG UNSET
ENV A=1 B="two words" C=three\ words \
    # A comment within the instruction.
    D='$A' PATH=/opt/bin:$PATH
ENV OLD the older form
ENV A=2 BEFORE=$A
ENV E=${UNSET:-fallback} F=${GIVEN:+set} G=\$A H="${GLOBAL}-$GIVEN"
LABEL plain=1 "quoted name"="quoted $A"
WORKDIR /srv
WORKDIR app/$A
RUN env | grep -E '^([A-H]|OLD|BEFORE|GLOBAL|GIVEN|INHERITED|PATH)=' | sort > env; pwd > pwd
RUN ["sh", "-c", "echo \"$0\" > exec", "$A"]
RUN echo one \

    two > continued
SHELL ["/bin/busybox", "env", "FROM_SHELL=1", "sh", "-c"]
USER ann
RUN echo "$FROM_SHELL $(id -u) $(id -g)" > /tmp/user
EXPOSE 80 53/udp
VOLUME ["/work"]
HEALTHCHECK --interval=5s --timeout=2s --retries=2 CMD test -e /tmp/user
ENTRYPOINT ["/bin/echo", "hello"]
