! Gives each kind of request of the shim's to each of Fortran's waits and tests, on two ranks.
#ifdef USE_F08
#define HANDLE(kind) type(kind)
#define STATUS(i) statuses(i)
#else
#define HANDLE(kind) integer
#define STATUS(i) statuses(:, i)
#endif
program requests
#if defined(USE_F08)
  use mpi_f08
#elif defined(USE_MODULE)
  use mpi
#endif
  implicit none
#ifdef USE_HEADER
  include 'mpif.h'
#endif
#ifdef USE_F08
  type(MPI_Status) :: statuses(2)
#else
  integer :: statuses(MPI_STATUS_SIZE, 2)
#endif
  integer, parameter :: nonblocking_forms = 11, persistent_forms = 4, ways = 9
  HANDLE(MPI_Request) :: list(2)
  HANDLE(MPI_Comm) :: graph, copy
  HANDLE(MPI_Datatype) :: t, types(2)
  double precision, volatile :: x(2) = 1, y(2)
  integer :: code, rank, form, way, counts(2) = 1, offsets(2) = [0, 1]
  integer(MPI_ADDRESS_KIND) :: byte_offsets(2) = [0, 8]
  integer :: expected(2)

  call MPI_Init(code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
  call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 2, [0, 1], counts, 2, [0, 1], counts, MPI_INFO_NULL, .false., &
                                      graph, code)
  ! Sums on this one are carried.
  call MPI_Comm_idup(MPI_COMM_WORLD, copy, list(1), code)
  call MPI_Wait(list(1), STATUS(1), code)
  t = MPI_DOUBLE_PRECISION
  types = t
  do way = 1, ways
    do form = 1, nonblocking_forms
      call begin(graph)
      call finish()
      if (form > persistent_forms) cycle
      call begin(copy)
      call finish()
    end do
#ifdef PERSISTENT
    do form = 1, persistent_forms
      call begin_persistent()
      call finish()
      call MPI_Request_free(list(2), code)
    end do
#endif
  end do
  call MPI_Finalize(code)

contains

  subroutine prepare()
    y = 0
    expected = 1
    if (form == 1) expected = 2
    if (form == 2) expected = 2 * rank
    if (form == 3 .or. form == 4) expected = [2, 0]
    if (form == 5) y = rank
    if (form == 6) y = 1
  end subroutine

  subroutine begin(comm)
    HANDLE(MPI_Comm) :: comm
    call prepare()
    select case (form)
    case (1); call MPI_Iallreduce(x, y, 2, t, MPI_SUM, comm, list(2), code)
    case (2); call MPI_Ireduce(x, y, 2, t, MPI_SUM, 1, comm, list(2), code)
    case (3); call MPI_Ireduce_scatter(x, y, counts, t, MPI_SUM, comm, list(2), code)
    case (4); call MPI_Ireduce_scatter_block(x, y, 1, t, MPI_SUM, comm, list(2), code)
    case (5); call MPI_Ibcast(y, 2, t, 1, comm, list(2), code)
    case (6); call MPI_Ibarrier(comm, list(2), code)
    case (7); call MPI_Iallgather(x, 1, t, y, 1, t, comm, list(2), code)
    case (8); call MPI_Iallgatherv(x, 1, t, y, counts, offsets, t, comm, list(2), code)
    case (9); call MPI_Ineighbor_alltoall(x, 1, t, y, 1, t, comm, list(2), code)
    case (10); call MPI_Ineighbor_alltoallv(x, counts, offsets, t, y, counts, offsets, t, comm, list(2), code)
    case (11); call MPI_Ineighbor_alltoallw(x, counts, byte_offsets, types, y, counts, byte_offsets, types, &
                                            comm, list(2), code)
    end select
  end subroutine

#ifdef PERSISTENT
  subroutine begin_persistent()
    call prepare()
    select case (form)
    case (1); call MPI_Allreduce_init(x, y, 2, t, MPI_SUM, graph, MPI_INFO_NULL, list(2), code)
    case (2); call MPI_Reduce_init(x, y, 2, t, MPI_SUM, 1, graph, MPI_INFO_NULL, list(2), code)
    case (3); call MPI_Reduce_scatter_init(x, y, counts, t, MPI_SUM, graph, MPI_INFO_NULL, list(2), code)
    case (4); call MPI_Reduce_scatter_block_init(x, y, 1, t, MPI_SUM, graph, MPI_INFO_NULL, list(2), code)
    end select
    call MPI_Start(list(2), code)
    call finish()
    call prepare()
    call MPI_Startall(1, list(2:), code)
  end subroutine
#endif

  subroutine finish()
    logical :: done, cancelled
    integer :: ended, indices(2)
    done = way <= 4
    ended = 0
    do
      select case (way)
      case (1); call MPI_Wait(list(2), STATUS(1), code)
      case (2); call MPI_Waitall(2, list, statuses, code)
      case (3); call MPI_Waitany(2, list, indices(1), STATUS(1), code)
      case (4); call MPI_Waitsome(2, list, ended, indices, statuses, code)
      case (5); call MPI_Test(list(2), done, STATUS(1), code)
      case (6); call MPI_Testall(2, list, done, statuses, code)
      case (7); call MPI_Testany(2, list, indices(1), done, STATUS(1), code)
      case (8); call MPI_Testsome(2, list, ended, indices, statuses, code)
      case (9); call MPI_Request_get_status(list(2), done, STATUS(1), code)
      end select
      if (done .or. ended == 1) exit
    end do
    call MPI_Test_cancelled(STATUS(merge(2, 1, way == 2 .or. way == 6)), cancelled, code)
    if (way == 9) call MPI_Wait(list(2), MPI_STATUS_IGNORE, code)
    if (cancelled .or. any(y /= expected)) then
      print *, 'form', form, 'way', way, 'gave', y, cancelled
      error stop
    end if
  end subroutine
end program
